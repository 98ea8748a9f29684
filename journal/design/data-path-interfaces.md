# Interfaces of the data path

Supersedes nothing. `compiled-routes.md` explains why the pair counters stay the durable truth.

## Problem

The hot path is to get a volatile dense layer: one counter update for each actor, and a fixed input slot for each pair.
Neither could be added in one place:

- 25 files outside `image/` indexed `image.actors`, and any of them could change a counter without writing the open record.
- 15 files read the fields of a mailbox. Each would have to convert input slots to envelopes first, or break the pair order.
- The commit index was a public `u64` in the image. Sequence numbers, record indexes and steps were all `u64`.
- `shard/` and `replication/` had no assertion outside their tests.

## Interfaces

| Type | File | Rule | What can now change behind it |
|-|-|-|-|
| `PairCounters` | `image/pair_counters.rs` | Every read of a recorded number is `get_last_recorded`. The methods that change one are private to `image`. | Pending increments: `increment_range` counts, `get_last_recorded` and `is_dormant` add the count in, and the other writers fold it first |
| `ActorMut` | `image/actor_access.rs` | Other modules get `&ActorImage`, or this handle, which changes only volatile fields. | The storage of a shard's actors |
| `ActorInputs` | `shard/inputs.rs` | `open_mailbox(&mut self)` is the only way to a message. `get_counts`, `find_arrival` and `iter_arrivals` serve monitoring and scans. | Input slots: `open_mailbox` spills them, and the others count them |
| `CommitIndex` | `replication/commit_index.rs` | Only `replication` constructs one. `publish_committed_output` requires one. | The commit rule |
| `SequenceNumber`, `RecordIndex`, `StepNumber`, `Slot` | `id.rs` | Private to the crate. Public types, such as `Position` and `StepProgress`, keep `u64`. | |

## Assertions

They are on in release builds.

| Invariant | Where | How often |
|-|-|-|
| The commit index never falls | `CommitIndex::advance_to` | Each commit |
| Published output is committed, and committed records are sealed | `publish_committed_output` | Each call |
| A lane's acknowledged and unacknowledged sections are those that its sender has sent | `Inbox::send_acks` | Each due ack |
| A record's last receipt leaves no pending number without a message | `record_receipts` | Each recorded turn |
| An actor's pending numbers equal its messages | `reclaim_idle_pairs` | Each actor, once in `idle_pair` (5 s) |

An ack from the network is never asserted: the sender releases at most the sections that it has sent.

## Options

| Question | Options | Choice |
|-|-|-|
| Where are the volatile pending counts? | In a second array in `ActorRuntime`, or beside the durable counter | Beside it, and private. A delivery reads the key, the counter and the pending count of one 16-byte entry. A second array adds a cache line and a pointer to each delivery, and must follow each `swap_remove`. It was not built. |
| How is the contiguity of pairs checked? | For each receipt, or for each batch | The last pair of each batch, whose entry was just written, and all pairs in the sweep. A check of each receipt would touch every pair, which pending increments are meant to avoid. |
| How are durable fields protected? | Getters for each field, or no `&mut ActorImage` outside `image` | The second. Readers stay as they were. |
| What does `open_mailbox` take? | Also the inbox and the image, or nothing | Nothing, since it would not use them yet. Each of its 25 callers runs with `&mut ShardHost`. |

Two first guesses were wrong:

- "The commit index cannot fall, so assert it." A floor of an earlier epoch orders before every current position whatever its index, and
  comes from the witness or the table. One with an index beyond the history became the commit index, and an assertion would have let a
  message stop the node. The primary now ignores such a floor. No seed reaches this case, so a unit test does.
- "Assert the output against the real commit index." The planted bug `OutputBeforeCommit` would then panic, and no longer show that the
  simulator's checkers catch it. The bug now replaces the index before the assertion reads it.

## Evidence

The simulator's digest of seeds 0..200 was equal before and after in the default, `--steps` and `--checkpoints` modes.
The simulator's 45 planted bugs are still caught, none of them by a new assertion.

Millions of votes for a CPU-second, in alternating release runs of `seqmail bench --nodes 4` on four cores of a busy host. Equal runs
differ by up to 30%, so these exclude only a large change.

| Profile | Before | After |
|-|-|-|
| `random` | 1.53, 1.61, 1.56 | 1.69, 1.76, 1.76 |
| `lock-step` | 2.09, 2.39, 2.11, 1.83, 2.15, 2.31, 1.95 | 1.98, 2.01, 2.00, 2.09, 2.00, 2.10, 2.35 |

## What remains

- A spill needs the input table, a section and the pending counts, so `open_mailbox` will gain those arguments. The compiler lists its callers.
- `has_all_votes`, `iter_missing_pairs` and flow control read pending counts without opening the mailbox. Filled slots must show in
  `get_pending_count`, or those readers must spill too.
- `finish_turn` and `take_messages` open the mailbox in every general turn, so a dense round must not call them.
- `ShardLog::image` is still a public field, and `Mailbox` has public fields.
- `StepNumber` stops at `turn/vote_numbering.rs`, which computes on the public `StepProgress`.
- The outbox has no assertion of its own.
