# The history missed, misdated or invented events

**Found by** a model tester of the dashboard.

| Symptom | Cause | Fix |
|-|-|-|
| Two of three nodes were down for 26 s. The history had no failure meanwhile, and then a pause of 55 ms at their return | Failures came only from table changes, which need a quorum | A node records its silent partners. A failure is dated by that, or by the downtime that the node records at its restart |
| That stall named the survivor | A late commit named its primary | It names a silent replica |
| One paused node of four added a stall of 19 s, and was counted with shards that it had lost | It measured before it learned of its eviction | A period names its observer, and is dropped if that was being evicted. A newer table decides whose shards count |
| Two machines "had standbys again" | A shard without a possible standby counts as redundant | No repair time is recorded then |
| A suspension, or a pause of all nodes, gave "0 stalls" | Only sampled delays counted | Suspensions count, and a recorder that wakes very late records a stall |
| On a starved host, a period of being behind was missing (1 of 4 test runs) | Probably a preempted sample, which seemed so costly that the next came 10 s later | A sample's cost counts as at most twice the previous one |
| A p99 latency exceeded the cluster's age | Interpolation in the bucket from 30 to 100 s | The uptime bounds it |
| At 390 px, events and waits were out of view | Fixed column widths | Events stack, and names wrap |

The first attempt to drop an evicted node's periods used any record of the eviction. The node's own record dates it at the return, so the stall stayed.

**Cost.** `events.json` has version 2. Version 1 is still read.

**Test.** `python/tests/test_monitoring.py`, `crates/seqmail/src/events/tests.rs`, and in `crates/seqmail-cli` `src/status/tests.rs`,
`src/dashboard/tests/page.rs` and `history_outlasts_restarts_without_a_monitor`.
