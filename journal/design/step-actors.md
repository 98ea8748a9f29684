> Partly superseded by [step-numbers](step-numbers.md).

# Step actors

All figures are from one 32-core virtual machine with one disk, shared with other jobs at a load average
of 15 to 50. `bench` stands for `seqmail bench`, and every run quoted was verified.

## Problem

The closest public model of the lab's code applies all of a step's votes at once, and gets other numbers
when it applies them one at a time. With ordinary messages each actor would have to buffer early votes in its
state, which journals every payload a second time, and sort them itself.

## Design

The runtime selects the oldest vote of each voter from the mailbox (`shard/steps.rs`). Early votes stay
where they arrived. Pair order already numbers the votes, so a vote first carried no step number
(`step-numbers.md` says why it now does).

**Telling votes from other messages.** The core decides by the sender's group, which it knows from the pair
without reading the payload. A plain send from a voter would then count as a vote and shift all later ones.

| Option | Outcome |
|-|-|
| A marker byte, checked by the recipient | Not built. A plain message can start with the same byte, and the error would suspend the recipient, far from the mistake. |
| A flag in each delivery | Not built. An ordinary message behind a waiting vote of the same pair would have to wait too, or break pair order. |
| Refuse at the sender | Chosen. Each type knows the groups that it votes for, so the check is a search of a usually empty list. |

The price is that a type cannot send ordinary messages to step actors that it votes for, by default its own
type. The benchmark's start tree did not fit that rule, so the client starts each cell itself.

**Empty votes.** An empty vote has no bytes and any other has a one-byte prefix, since `()` and an empty
slice are valid votes. The prefix is written straight into the turn's buffer, with no copy of the payload.

**Steps are paced.** A refused vote would stall its recipient for good, so a step waits for room first.

**Early votes were first never returned,** because a returned vote could be the one that the step waits for.
Only pauses bounded the mailbox, and a link reset or a failover ends them. With a 2 KiB inbox, 40 resets and four
restarts grew the parked votes from 16,968 to 509,454 bytes.

| Option | Outcome |
|-|-|
| Keep pauses across a link reset | Not built. A voter's new primary knows of none, so each failover would still add an outbox. |
| Commit pauses with the sender | Not built. Each pause would be a record, and a resume would have to find the sender's new primary. |
| Hold single pairs beyond two votes | Chosen. The receiver enforces it, so it needs no memory at the sender. |

Holding alone deadlocks: the held votes fill their shard's outbox, and a slow voter in that shard then has no
room for the vote that would release them. So held votes never take the outbox's reserve (`flow-control.md`).
They stay bounded, because a pair is admitted only while it is not held, and then all of its votes count.
Test: `link_resets_and_failovers_do_not_grow_a_backlog_of_early_votes`.

## Verification

The fold in `bench --profile lock-step` expands every difference. An averaging fold was rejected on paper:
it contracts, so a reordered vote would fade out of the final state.

A free-running mesh has no natural last step. Cells stop voting when the window ends, the client reads the
highest vote count, and all continue to it. A vote can commit after that read, so the client repeats it.

| `bench --profile lock-step` with | Steps/s | Votes per CPU-second | Longest gap between steps |
|-|-:|-:|-:|
| `--duration 8` (8 nodes, 12,000 cells) | 12 | 1.18 M | 247 ms |
| `--duration 20 --fault pause@2 --fault kill@8:leader --fault restart-all@12 --fault wipe@17` | 12 | 1.16 M | 1,383 ms |
| `--nodes 4 --actors 2000 --duration 6 --fault kill@2` | 72 | 1.38 M | 68 ms |

All three were bit-identical to the reference. At lab density the nodes used 3 of their 8 cores: a step
waits for the slowest node's turns, commit and frames, and these do not overlap with the next step.
