> Partly superseded by [conflicting-histories](conflicting-histories.md).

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
| One *poll* is both the pre-vote and the exchange of log positions after a restart | The crate's pre-vote plus a recovery protocol | One round trip |
| A term is a round number followed by 24 random bits | Consecutive terms | Concurrent candidates cannot split the vote, and a forgotten vote is not cast again in its term |
| A restarted voter counts in full only once it holds a committed entry that is newer than its restart | Trust the first leader that it hears | A deposed leader plus a voter that forgot its vote would be a majority |
| Membership changes are ordinary entries with our encoding | The crate's `ConfChange` entries | Those are protobuf on the wire |
| Heartbeat responses do not wait for pending writes, up to 2 s | Hold every follower message | They promise nothing, and slow follower disks would depose the leader |
| A leader with a slow disk resigns only if followers commit without it | Resign on any slow write | If all disks are slow, no successor is better |

## Measurements

Virtual time from the fault until a new leader can propose, in ms, as median / maximum of 2,000
seeds on the in-memory test cluster. Round trips take 0.2 to 1 ms. These are the figures of the first
release; [Positive evidence](#positive-evidence) has the later ones.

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

## Positive evidence

### Problem

The first release let a bare majority elect once its restarted members had waited 1.5 s. If one of them
ran on an old disk and the only other holder of an entry was paused, two tables got one version. This
entry had listed that as a limit, and the random schedules hid it: they restarted an old disk before
it reached the grace, never combined a rollback with a wipe, and changed no timeout.

### The rule

One function, `Quorum::is_reached`, now decides votes and commits. Two quorums must share a member that
has been running since it was confirmed, or two members.

| Voters | All confirmed | Any restarted | One declared lost |
|-|-|-|-|
| 2 | 2 | 2 | The survivor |
| 3 | 2 | 3, or 2 confirmed | 2 |
| 4 | 3 | 3 | 3 |
| 5 | 3 | 4, or 3 confirmed | 3 |

Four voters survive no more crashes than three, but they restart with one machine gone, and three do
not. Two voters restart without the third machine that they have evicted, and three with one down do
not. So the group is now the eligible machines, between two and five. The price: once a three-machine
cluster has shrunk to two voters, the evicted machine's return does not help if one of those two fails
before the group has grown again.

### What it took

Deleting the grace was not enough. The first four rows were found on paper, and the last by the model.

| Defect | Fix |
|-|-|
| Four voters answered the poll, but `raft` elected with three votes. The fourth could meanwhile complete a former leader's commit that also counted an acknowledgement from before a rollback. | The votes themselves must be a quorum. We count them, and `raft` sees only rejections. |
| An election ended the recovery of its voters. One of them may have voted, before its rollback, for a candidate of a higher term that still needs one vote. | Recovery always ends with a committed barrier, for the leader too. Until then its acknowledgements count as in the table. |
| Quorums of consecutive memberships overlap in one member only. The poll of the pending third voter covered one case of that, and only for elections. | While a change is in the log but not applied, votes and commits need a quorum both before and after it. |
| A blank member never voted, so three voters with one blank and one restarted would never elect without the grace. | It votes as a restarted member with an empty log, and persists the vote. |
| **Committed entries lost.** "One supporter suffices if one of two voters is lost" accepted the lost voter's own earlier acknowledgement, when the leader was a third member. 12,000 random schedules passed with this defect. | The supporter must be the survivor. |

Two consequences. A removal now commits only once the remaining voters hold it, so the message by which a
removed voter passed on its state is gone. A learner whose promotion is pending can have the longest log
while its vote is needed, so a learner that is polled by a voter with a shorter log campaigns, and resigns unless the
promotion applies.

`raft` commits with a bare majority and has no hook for another rule. The options, of which only the
last was built:

| Option | Why not |
|-|-|
| Withhold a restarted follower's responses, as the first release did | It then cannot catch up, and four restarted voters must all catch up before any of them counts |
| The crate's group commit with no groups, which commits only what all voters hold | It ignores the pending membership |
| Show the crate every member as a learner, with one voter that does not exist | Snapshots and membership changes would need a second representation |
| Undo the crate's commit after each call, and set the commit index ourselves | Chosen: 15 lines, but it relies on public fields of `raft` 0.7 |

A declared loss is the only input that can make the rule unsafe, if it is wrong and another disk is old,
or if each of two voters is told that the other is lost. It is therefore ignored while that member
answers, and a candidate must still cover every table version that it has heard of.

### What the simulator then found

| Stuck cluster | Cause | Fix |
|-|-|-|
| Three voters: one disk hangs, and another voter restarts | The hung voter can neither vote nor hold a barrier | If all other voters answer a poll, agree on the voters and none leads, their terms and durable logs bound what was forgotten. The restarted voter takes the highest term, and counts as confirmed for logs that reach the best of theirs. The model checks this too. |
| A wiped voter of two | The loss was derived from the new disk's current link, so it came and went, and each time its 300 ms began again | A replaced disk stays lost until the table shows it |

After such a poll the old disk is not yet repaired. The random schedule assumed that it was, lost the other disk
of two, and diverged in seed 89. It now waits until the log has caught up, and 6,000 seeds pass.

A voter that the table has already forgotten also counts as lost: only a replaced disk is forgotten.

### Checks

The random schedules now use groups of two to five, roll a disk back to any length or lose it at any
time, also during membership changes, declare a loss late and to one member at a time, and in half of
the seeds redraw a member's twelve timeouts at every fault, zero included. One disk fault is unrepaired
at a time. 20,000 seeds pass, at about 60 ms each.

`cargo test -p seqmail-model election` visits 5.4 million states of 21 models in about 30 s of CPU time. It has
two or three terms, up to one extra entry and two extra restarts, and one rollback to any earlier state or
one loss. It finds each of four planted defects:

| Defect | Voters | States until found |
|-|-|-|
| A bare majority after the grace | 3, 5 | 55, 172 |
| An election ends recovery | 5 | 1,161 |
| A barrier from before the restart | 3 | 89 |
| The pending change is ignored | 2, promoting a third | 6,052 |

Larger bounds passed once and are too slow for every run: five voters with three terms (592,098 states),
the promotion of a fourth voter with an extra entry (2.8 million, 21 s), the removal of a third with three
terms (1.6 million), and a joint replacement with the outgoing or the incoming disk faulty (1.2 million
each). The promotion of a fifth voter did not finish in 40 s.

The model has no set of messages in flight. A request and the recording of its response are one action,
and the response outlives a restart of its sender. That covers late votes and acknowledgements, but not
a request that arrives after its sender has stepped down, or unsynced writes. Only the random schedules
cover those.

Time until a leader can propose, measured as above:

| Fault | 3 voters, writes 0.5–2 ms | 5 voters, writes 0.5–2 ms | 5 voters, writes 5–20 ms |
|-|-|-|-|
| Restart of all members | 6 / 8 | 5 / 7 | 43 / 67 |
| Restart of all but the leader, which is declared lost | 385 / 966 | 26 / 607 | 67 / 657 |
| Leader dies, reported | 11 / 15 | 12 / 25 | 47 / 74 |
| Leader dies silently | 555 / 606 | 556 / 606 | 592 / 651 |

## Limits

- A member cannot tell an old disk from a current one. With three voters, one restart while another
  voter is down, and not yet evicted, waits for that voter or for the declaration of its loss.
- A majority of the voters must exist, or one of two. Declaring two of three lost elects nobody.
