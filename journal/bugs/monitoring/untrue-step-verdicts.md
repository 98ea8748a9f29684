# The verdict was untrue for step models

**Found by** a model tester of the dashboard.

| Symptom | Cause | Fix |
|-|-|-|
| A ring at a twentieth of its declared rate was `healthy` | Steps were measured against their own recent intervals | The cause `rate` sums the periods without a step |
| An actor that hung twice, or took 4 s a step, gave `healthy` or named a neighbor | The same allowance, and the longest wait ranked first | With a rate, the allowance is three periods. `rate` names the slowest step, and the lowest late vote ranks first |
| `cortex.py` at full speed was `stalled` on its teacher | A broadcast that had passed on all its input waited for more | A wait counts from the last progress of the node's downstream actors |
| `cortex.py`, and a one-way ring after a hang, stayed `behind` | Early votes, relays and paced sources that wait for room, and their held input counted as late | None counts, except votes without a rate whose backlog keeps growing |

Ignoring all waiting votes would have hidden a model that falls behind its clock actor. Gaps between arrival times cannot tell a clock from
input that was sent ahead, because parking gives a chunk's messages one time. So each step records how its oldest voter's backlog changes.

A step model that waits for input still looks stalled: `../../design/health.md` explains why.

**Cost.** About 120 bytes for each step actor, a few arithmetic operations in each step, and a second pass over the actors in each sample.

**Test.** `model_below_its_step_rate_stays_behind_and_names_its_slowest_actor`, `each_hang_is_a_stall_and_the_early_votes_that_it_leaves_are_not_late` and
`votes_that_were_sent_ahead_are_not_late` in `crates/seqmail-sim/tests/scenarios/metrics.rs`, and `test_cortex_is_never_reported_later_than_it_is` in
`python/tests/test_monitoring.py`. The clock of `a_model_that_falls_behind_its_clock_is_behind` had sent all its votes at once, and now ticks.
