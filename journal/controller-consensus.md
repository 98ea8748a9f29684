# Consensus for the controller

## Problem

The controller needs a replicated log that runs deterministically in the simulator, elects a new
leader inside the one-second failure detection window, and survives a member that restarts on an old
copy of its disk. The `raft` 0.7 crate is sans-IO, but its source shows four obstacles:

- It draws election timeouts from the thread's random generator, and its `check_quorum` lease makes
  followers ignore vote requests even when the leader is known to be dead.
- It never lowers a follower's match index. A heartbeat's commit index comes from that match index,
  so a follower with an old disk panics (shorter log) or commits the wrong entries (different log).
- Its pre-vote cannot carry the information that an election after a restart needs.
- It panics on inconsistent messages, and its protobuf parser has an open advisory.

## Decisions

The alternatives in this table were rejected on paper, not built.

| Choice | Alternative | Why |
|-|-|-|
| The crate is never ticked; the wrapper has deadlines | Ticks with a fixed timeout per member | No burst after a pause, no wakeup between heartbeats, and a lease that a failure report can end |
| One *poll* is both the pre-vote and the exchange of log positions after a restart | The crate's pre-vote plus a recovery protocol | One round trip, and every quorum rule in one function |
| A term is a round number followed by 24 random bits | Consecutive terms | Concurrent candidates cannot split the vote, and a forgotten vote is not cast again in its term |
| A restarted voter counts only after a later entry has committed without it | Trust the first leader that it hears | A deposed leader plus a voter that forgot its vote would be a majority |
| Membership changes are ordinary entries with our encoding | The crate's `ConfChange` entries | Those are protobuf on the wire |
| Heartbeat responses do not wait for pending writes, up to 2 s | Hold every follower message | They promise nothing, and slow follower disks would depose the leader |
| A leader with a slow disk resigns only if followers commit without it | Resign on any slow write | If all disks are slow, no successor is better |

## Measurements

Virtual time from the fault until a new leader can propose, in ms, as median / maximum of 2,000
seeds on the in-memory test cluster. Round trips take 0.2 to 1 ms.

| Fault | 3 voters, writes 0.5–2 ms | 5 voters, writes 0.5–2 ms | 5 voters, writes 5–20 ms |
|-|-|-|-|
| Founding, all at once | 5 / 7 | 5 / 6 | 41 / 57 |
| Restart of all members | 5 / 7 | 6 / 9 | 50 / 73 |
| Leader dies, reported to followers up to 3 ms apart | 10 / 15 | 11 / 24 | 47 / 71 |
| Leader dies silently | 555 / 606 | 556 / 606 | 592 / 651 |
| Leader cannot receive | 655 / 709 | 656 / 707 | 692 / 757 |
| Leader's disk hangs | 1054 / 1106 | 1056 / 1106 | 1091 / 1152 |

## What the first version got wrong

| Found by | Defect | Fix |
|-|-|-|
| Scenario with 800 ms writes | The lease of a vote expired before the vote was durable, and candidates displaced each other | The lease restarts when the write completes |
| Handover scenario | An append that arrived after the resignation renewed the lease | A resigned term grants no lease |
| Latency measurement (maximum 461 ms, now 15 ms) | The same, for a message that arrived after a failure report | That run of the leader is ignored for 100 ms |
| Scenario for that fix | The late append made a voter's log longer than the candidate's, which then refused polls for 450 ms | A rejected vote ends the candidate's own lease |
| Message fuzzing | A single voter became leader with entries in a pending write, which the crate asserts against | No campaign while entries are pending |
| 5 of 12,000 random schedules | After a rollback, only a removed voter held the last committed entries; it could neither campaign nor support anyone | It answers a poll with its committed state |
| 1 of 12,000 random schedules | **Committed entries lost.** Two voters promoted a third; one never learned of the commit and the other was rolled back. "All of two" overlaps a majority of three in one member only | The pending third voter must answer the poll |

The first fix for the last row made the two voters wait for the grace instead. It was safe, but 135
of 48,000 schedules then missed the liveness check, because they never let an old disk reach the
grace. Polling the third voter passed all 48,000.

One wrong guess: that lost-entries failure first looked like a member acknowledging, to an older
leader, a commit index that it had learned from a poll. The trace showed otherwise, but that
interleaving is possible too, so a member now adopts the term of the peer that it learns a commit from.

Disabling each of seven safeguards in turn showed that two had no failing test (the reset of the
match index and the wait for the barrier entry). Both scenarios were tightened until they failed.

To run more schedules than the default 50, at about 40 ms each:

    CONSENSUS_SEEDS=0..8000 cargo test -p seqmail-core --lib random_faults_preserve

## Replacing a voter

The first version promoted the new voter and then removed the old one. If both run on one machine, that
machine has two of four votes in between. Removing first leaves two voters, which survive no loss at all,
and a direct swap has majorities that do not overlap. With three or more voters, a replacement now passes
through a joint membership, and every quorum rule of a poll must hold in both of its sets. A learner replaces
the voter on its own machine if there is one, or two simultaneous moves could still put two votes on a machine.
Both tests for this fail with the joint step disabled, and 12,000 random schedules passed with it.

## Limits

- After the 1.5 s grace, a bare majority that includes an old disk is safe only as far as observed
  versions reach. They are numbers, so an uncommitted command can stand in for a different committed
  one of the same version. The random schedules keep old disks out of the grace; scenarios cover it.
- A vote or acknowledgement sent just before a rollback can still be counted after it, by a leader
  that has not heard from the restarted member. No schedule has turned that into a lost entry.
- A member cannot tell an old disk from a current one, so every restart pays for the check. With only
  a bare majority alive, one restart costs the 1.5 s grace.
- Two voters cannot replace a wiped one.
