# Bugs found by simulation

The node had never run before the simulator's first seeds. Two of these bugs could lose accepted
messages, one gave a wrong read, and the rest stopped progress. Each test is in
`crates/seqmail-sim/tests/scenarios/regressions.rs` unless stated, and each scenario was seen to fail with its fix
reverted. Rates are from the run that exposed the bug.

## Lost data and wrong answers

**A lane id outlived its process** (1 seed in 1,000, as an index panic). Lane ids restart at 1 with the
sender's process. The receiver still held a section of the old lane 1, behind a slow actor, and its
receipt then marked the same section number of the new lane 1 as committed. The sender released a message
that the receiver had only in memory. The receiver now numbers the openings itself.
Test: `receipt_for_an_earlier_process_does_not_acknowledge_the_lane_of_its_successor`.

**An old disk won against a wrongly evicted partner** (1 in 5,000). A node returned on an old disk just as
lingering packet loss got the other complete replica evicted. The old copy was not behind the standby,
so it was promoted, and a client lost 43 accepted sends. A timeout had cost data. A copy that comes from
disk, and has not been recorded as complete since, now waits `cold_start` for its partner before it
continues alone. The price is 4 s more for the affected shards when a machine never returns from a total
power loss. An old disk whose partner stays away for longer is covered in `../../design/stale-disks.md`. Letting an
evicted complete replica rejoin early was tried with this fix and dropped: over a bad link, each rejoin
would restart the wait.
Test: `old_disk_is_not_promoted_while_the_current_replica_is_wrongly_evicted`.

**A read went to the wrong shard** (6 in 100). A client without the graph map hashed a graph-placed actor,
and that shard answered that the actor had no state. Checking the shard is not enough, because the node
may lack the map too. Such a read now waits for the map.
Test: `read_by_a_client_without_the_graph_map_sees_the_committed_state`.

## Lost controller quorum

**Two seats on one machine** (1 in 4,000). When a member that was down was replaced by the other node of its
machine, and another member was down too, the first kept its seat. The fault schedule hid this, because it
skipped the machines whose loss would take the quorum; the table checker now rejects such a table.
Test: the unit test in `placement/ring.rs`.

**Founders stayed blank** (4 in 1,000). A Raft poll that arrived before the first table created a blank
member, which then was never founded. Neither was a founder that restarted before its first write. Two of
them meant no leader, ever. Founding now replaces a blank member, as a recovering one after a restart.
Tests: `founders_that_hear_from_a_peer_before_the_table_elect_a_leader` and
`creation_survives_power_loss_before_the_first_table_is_durable`.

**Creation was confirmed too early** (1 in 3,000, then 2 in 30,000). It completed once every node showed a
table, which was not yet on disk. The first fix waited for table version 2. That was not enough: a founder
that missed version 1 cannot vote until it has a snapshot, so one lost machine still took the quorum.
Creation now waits until every voter reports the group as durable.
Test: `new_cluster_survives_the_loss_of_a_machine_although_a_founder_missed_the_first_table`.

**A leader with a hung disk stayed** (9 in 8,000). It resigned only if the followers committed without it. A
follower that has just restarted counts only after a commit without it, which needed the leader's disk.
A leader now resigns once its disk is stalled by the measure that followers use.
Test: `leader_with_a_hung_disk_is_replaced_although_a_follower_has_restarted`.

**A seat moved through four voters** (by inspection). Between two nodes of one machine, that machine then had
two of the four, so its loss took the quorum of a three-seat controller. A seat now moves by joint consensus:
see `../../design/controller-consensus.md`. The random schedule destroys no machine while a seat moves, so only
`quorum_survives_the_loss_of_a_voter_and_its_replacement`, in `consensus/tests/membership.rs`, covers it.

**The schedule took "redundant in the table" for "repaired"**, which was the simulator's own error. The table lists
the desired voters. `NodeStatus::controller_voters` now shows what each member has on disk.

## Stalls

**A repeated probe cancelled a fetch** (1 in 5,000). Probes are answered at the next flush, and the answer
discarded any pending fetch reply. When the fetch arrived in the same batch as a repeated probe, the
takeover waited forever. The reply is now discarded when the probe arrives.
Test: `takeover_finishes_when_a_repeated_probe_and_the_fetch_arrive_together`.

**A half-open link went unnoticed** (1 in 8,000). Only partners exchange heartbeats. A sender that had
nothing more to send waited for an ack on a connection that its peer had already lost, until the idle
timeout of 120 s. A lane that waits for an answer now keeps its link probed.
Test: `sender_notices_a_half_open_link_to_a_node_that_is_not_its_partner`.

**A client's stream stopped** (1 in 1,000). The scan for overdue mailboxes parked a client's messages without
streaming them, and with a full inbox nothing else did. The scan now leaves clients alone.
Test: `client_stream_continues_after_a_full_inbox`.

**Administration always took the same dead end** (2 in 3,000, then 7 in 30,000). Requests went to the node that
had answered last, and their repeats were in phase with the table polls. Preferring the node with the newest
table was a wrong guess: that node can have a bad link to the leader. Repeats now rotate over the nodes.
Test: `administration_reaches_the_leader_past_a_node_that_cannot`.

**A node rewound its own lane forever** (1 in 30,000). A pair's close made a shard reject data from older
tables, its own node's included. That node reopened the lane at once, inside one `flush`, and so never read
the newer table. The seed hung without a report, which is why the runner now has a watchdog. A rewind now
names the table that the sender must wait for.
Test: `lane_within_a_node_waits_for_the_table_that_a_close_requires`, in `tests/scenarios/reclamation.rs`.

**One shard starved the other standbys** (1 in 10,000). A node's shards took the repair rate in index order, so
a busy shard's deltas could use all of it and a later shard never regained its standby. Each feed now reserves
its next fragment, which serves them in turn.
Test: `every_standby_is_filled_while_one_shard_could_use_the_whole_repair_rate`.

**A crashed client fenced its successor.** Its first `OpenSession` could arrive late and take the name. The
successor got an explicit error and lost nothing, and the simulator at first tolerated that. Taking a name is
now a compare-and-swap on the session that the node reports, which costs one more round trip and commit when
the name has been used before. The tolerance is gone.
Test: `delayed_open_of_a_crashed_client_does_not_fence_its_successor`.

## Checks that were relaxed

Four checks were relaxed while the simulator was written. A reviewer that wrote none of the code judged each,
and found a fifth.

| Check | Verdict |
|-|-|
| The standby is on a third machine in the final table, no longer in every table | Sound. A move between two nodes of one machine needs the standby there. Durability rests on the two complete replicas, which are still checked in every table. |
| Parking may overshoot by a mailbox, not by one message | Sound. The bound follows from the receive windows and not from the length of the run, and those bytes are already in memory. |
| A step actor may park each voter's outbox once for each fault or table change (added later) | **Hid a fault**: the bound was fitted to a backlog that grew with each link reset. The system now bounds it (`../../design/step-actors.md`), and the check allows two votes of each voter. In exchange the outbox bound has a fixed term for held messages. |
| An idle journal may hold three times all bytes ever sent, not three times its live data | **Hid a fault**, see below. Restored. |
| The voters need not match the table's seats when a seat's disk is lost | Sound. A lost disk cannot be promoted. Another check requires that seat to move whenever a machine is free, and the match is then exact. |

**A drained backlog stayed in the journal** (7 in 1,000 with the strict bound, by up to 54%). Truncation took
the size of each shard's last checkpoint for its live data, so an idle journal stayed above its documented
limit. A journal over its target now estimates its shards' current sizes once a second. The strict bound then
passed the same 1,000 seeds. Test: the idle journal check of every seed.

## What the checkers catch

Each of these bugs was planted alone in the core of commit 3887941. The count is of failing seeds.

| Planted bug | Failing | Properties |
|-|-|-|
| Output before commit | 300 of 300 | `Durability` |
| Lane ack before commit | 259 of 300 | `Panic`, `ExactlyOnce` |
| Backup acks before fsync | 217 of 300 | `Durability` |
| Commit without the primary's fsync | 188 of 300 | `Durability` |
| No journal truncation | 100 of 300 | `Bounded` |
| Rollback keeps the receipts | 97 of 300 | `ExactlyOnce` |
| Lanes stay open across a link reset | 36 of 300 | `Liveness`, `ExactlyOnce` |
| Takeover ignores a better replica | 20 of 300 | `Liveness`, `LinearizableRead`, `ExactlyOnce`, `ClientStream` |
| No outbox limit | 18 of 300 | `Bounded` |
| Standby gets uncommitted deltas | 16 of 300 | `Liveness` |
| A duplicate is acknowledged at once | 15 of 300 | `ExactlyOnce` |
| Read without a new commit | 3 of 300 | `LinearizableRead` |
| No inbox limit | 1 of 300 | `Bounded` |
| An earlier primary's turn is recorded | 1 of 300 | `Panic` |
| Delta from a divergent base | 13 of 3,000 | `SingleHistory`, `ExactlyOnce`, `Integrity`, `LinearizableRead` |
| No check of a replication message's epoch or sender | 2 of 3,000 | `Liveness` |
| A delayed `OpenSession` is accepted | 1 of 3,000 | `Liveness` |
| No check of the epoch alone | 0 of 3,000 | |
| A probe is answered before the table is durable | 0 of 3,000 | |
| No new epoch when the backup restarts | 0 of 3,000 | |
| Commit before the controller records the pair | 0 of 3,000 | |

By inspection, the first three that were missed each have a second guard: the sender and base checks, the
admission of a restarted node, and the probe after a link reset. The last needs the primary and the new backup
to fail within one controller round trip while the old backup returns, which takes a scripted scenario.

## Three stalls in seeds 100000..140000

Four of these 40,000 seeds failed, none by losing data.

**A bad link to the controller leader was never reported.** A node sent to a shard on the leader, the
two shared no shard, and the link between them failed. The node's report could not reach the leader,
and the leader had no reason to probe that link. Other members now forward a report that suspects the
leader. Test: `bad_link_to_the_leader_is_reported_through_another_member`.

**A hung disk blocked an election.** Of three voters, one had an entry only in memory, behind a hung
write, and the leader lost the same entry in a power loss. The hung member could not campaign, and the
other two would not while it reported the longer log. It now reports its commit position. Test:
`entry_that_only_a_hung_disk_is_writing_does_not_block_an_election`.

**An idle anonymous client outlived every node that it knew.** This had been put down to the
simulator, which was changed to restart that client. It is the client's fault: a monitoring tool
would meet it. Anonymous clients now follow the table like named ones, and the simulator's change is
reverted. Test: `idle_anonymous_client_follows_the_cluster_to_new_machines`.

## A bad link during a recovery

With one machine dead and a bad link between two survivors, each survivor could be the last complete
replica of a shard whose new backup was the other. Neither could be evicted, so those shards waited for
the link. Such a shard now takes another backup. Test:
`recovering_shard_takes_another_backup_when_the_link_to_its_own_fails`.

## A standby that never became ready

Seed 223396. The controller acted on a delayed join from a dead run of the standby's node, so the live
run was not admitted for 50 ms and ignored a delta. Its readmission changed neither the epoch nor the
link, and the primary waited for that delta's confirmation for ever. A standby that confirms nothing
for four failure timeouts is now probed again. Test: `standby_that_ignores_a_delta_is_probed_again`.

## An evicted leader that never heard a report

Seed 266786, three voters, and a permanent one-way block from a follower to the leader. The leader
evicted its own node and stayed leader. The follower no longer suspected it, so no member forwarded
that follower's reports. The first fix added a third case in which members forward: the leader is not in the
table's list, or is suspected, or is down. Each case guessed at one fact, that the report did not reach the
leader, which only the reporter knows. A report now lists the members to which its sender has a working link,
and a member forwards it if the leader is not among them. Forwarding every report was rejected without a run:
it multiplies the leader's reports by five.

The first scenario passed with the fix reverted, because the leader's node rejoined within 50 ms. It stays out
only after several evictions. Test:
`leader_that_has_evicted_its_own_node_gets_the_reports_of_a_follower_that_cannot_reach_it`.
