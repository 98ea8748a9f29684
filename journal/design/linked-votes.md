# Linked votes: a route names each vote's position

Supersedes [input-table](input-table.md), and continues [dense-path-results](dense-path-results.md).

## Problem

`lock-step` on 8 nodes cost five times the reference. Each vote passed through about 15 loops: it was decoded, staged, counted, checked against its
pair, put in a plane, counted again, moved to a mailbox, selected and released. The sender read each target twice.

## Design

| Part | File | What a regular vote no longer costs |
|-|-|-|
| Link | `shard/vote_link.rs`, `shard/direct_delivery.rs` | Staging and its pair's counter. Once a vote has passed that counter and entered a plane, its target expects that sender's next number with the next step. The position must be vacant. |
| Step in place | `shard/steps/planes.rs` | An envelope, a selection and a pending count. The receipts are one range, and no pair entry is read. |
| Queued voters | The same | A voter that is far ahead or parked stays in the mailbox alone. It is tried again every 8 steps. |
| Repeated runs | `outbox/link_route.rs`, `outbox/round.rs` | The sender's targets. A send matches with one comparison, and a round that repeats the last adds a count to each checksum. |

An ordinary actor's message goes to its mailbox at its arrival, through the pair index that its target keeps. Everything else waits for a pass.
A spill starts a new generation of the planes, which ends all their links. Rows and staging are deleted.

## Measurements

A shared Xeon guest, on 8 reserved cores, beside a load average of 30 to 90. Equal runs differ by 10%. Every run was verified.
CPU ns for a vote of `lock-step` on 8 nodes, by profile. The columns are different builds and moments, so the last row shows the host's speed. Adjusted for it, the total fell by 16%.

| Stage | Reference | `983ac250` | Checked at arrival | Linked, repeated |
|-|-:|-:|-:|-:|
| Receiving and turns | | 183 | 126 | 94 |
| Numbering sends, and the outbox | | 42 | 41 | 15 |
| Handler, reading and sending its votes | 41 | 90 | 76 | 73 |
| Saving and verifying the state, allocator | | 57 | 52 | 53 |
| Copies | 6 | 46 | 40 | 41 |
| Kernel, cipher and CRC | 53 | 92 | 80 | 79 |
| Loop, replicas and the rest | 3 | 63 | 45 | 58 |
| Total | 103 | 573 | 460 | 413 |
| Kernel, cipher and CRC over the first build's | | 1 | 0.87 | 0.86 |

Release builds, alternately. `ce5ab9cd` also has changes to the loop and the schedule.

| CPU ns for a vote | Reference | `983ac250` | `ce5ab9cd` | Ratio | Target |
|-|-|-|-|-:|-:|
| `lock-step` | 101, 90, 90 | 496, 507, 539 | 413, 415, 428 | 4.6 | 2.0 |
| The same, at half the rate on a busier host | 103, 114, 115 | 557, 560, 605 | 496, 530, 504 | 4.6 | 2.0 |
| The same with `--vote-delay 3` | | 529 | 437 | | |
| `lock-step`, 32 nodes of 240 actors, whose frames are the lab's | 248 | 1,326, 1,176 | 1,232, 1,104 | 5.0 | 1.6 |
| `random` | 145, 133, 138 | 492, 472, 498 | 470, 462, 494 | 3.5 | 1.7 |
| `sheet` | 109 | 472 | 452 | 4.1 | 2.6 |
| `distinct` | 567 | 1,335 | 1,215 | 2.1 | 1.4 |

Over regular `random`, once each: 1% rewired +17% (target +10%), 10% rewired +65%, 10% skipped +26%, 10% of mixed sizes +8% (targets +35%).
Queued voters took the Python learning model from 41 to 37 µs for an actor's step.

On 200 machines, with moves under way, 91% of the votes were linked and 95% of the steps ran in planes. In three profiles the other votes cost over twice as much as all
linked ones, since the pass read each message and step state cold. It now prefetches them, which was not measured there.

## Options

| Question | Options | Choice |
|-|-|-|
| Is the pair checked? | At the arrival, through an index in the target: 61 ns for receiving, in 240 instructions. Or a link: about 42. | A link for votes. An ordinary actor's pairs do not advance together, so its positions would have to move to the mailbox at each turn. That was estimated to gain nothing, and not built. |
| Does a position hold the message? | A copy, or a reference into the retained frame | A reference. On 8 nodes a copy triples the bytes, and [rows](input-table.md) cost 7% there and gained 4% on 64. Copies into fixed positions were not built, so a step's votes are not contiguous. |
| A separate `run_round`? | | Not built. Starting and finishing a turn is about 40 ns a vote, in over 50 items of which the largest has 3. The lock and the turn's summary, which such a loop would remove, are about 6. |
| No work for each delivery? | Keep a regular run whole, and let each step gather from the runs | Not built. It could save about 30 ns on 8 nodes, but a run has 3 votes on 200. It also validates messages late, and one rewired actor breaks its runs. |

## What failed

- **A 32-bit hash for the link's sender** was meant as a second guard, and was [the only one](../bugs/steps/link-takes-colliding-voter.md). A target grew from 32 to 40 bytes after the measurements.
- **A link without a prefetch** cost 41 ns for the load of its position, more than the check that it replaced. A loop that only prefetches brought that to 11.
- **Prefetching a mailbox's tail** missed the envelopes that straddle two lines: 25 ns, and 12 with both lines.
- **A voter that stays queued** until the next spill: with a vote delay of 3, a tenth of the votes stayed in mailboxes for good, and the gain was gone.
- **Serializing short fields without `memcpy`** moved 10 ns from the copies to 13 in the serializer. **Prefetching targets** further ahead changed nothing. Both were removed.

## What stands in the way

The target of 2.0 is about 205 ns here. The kernel, the cipher, the copies, the state's save and the handler take 246 without any delivery, turn or record. The save is
decoded again in every turn, which the reference does not do. Of the rest, the arrival is the largest part. It writes a target and loads a position for each vote, and both miss the cache.

A move still recompiles the links to both of its nodes, for all of their lanes, because a message's rank counts the link's sends. Their votes then wait for one pass.
Rewiring costs each pair's durable life, above all the hash index of a table with over 48 pairs (30 ns).

## Evidence

`shard/direct_delivery/tests.rs` gives the same sections to a shard with planes and to one that is spilled before every event, and requires equal records after each turn. Its histories have
a second sender, new voters, a pair that moves, bursts, failed turns and random spills. It catches `DuplicateReplacesVote`, `LinkOutlastsSpill` and `PlanesOutlastPairMove`.
The simulator spills at random, also during a step, and catches `SpillReversesPlanes` and `VoteOvertakesPlanes`. The outbox's random histories catch `RepeatIgnoresSequences` and `RepeatSkipsRound`.
