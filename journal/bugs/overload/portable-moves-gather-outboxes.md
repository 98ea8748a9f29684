# Shards returned to a saturated link, and gathered their outboxes there

**Found by** a test of `timer_throttle.rs` in CI, after an unrelated change of timing.

**Symptom.** One node's timers fill its link, and it is relieved. The largest outbox of a long overload peaked at up to 2.75 times that of a short one.

**Cause.** Its shards filled their next nodes' links too, so full links stopped counting. The home then looked recovered although its own link was full, and got all its shards
back in one plan, each with a backlog. Portable shards only made them arrive closer together. Links that were full too briefly for a verdict rotated the relief among all nodes.

**Fix.** In `controller/rebalance/congestion.rs`:

| Rule, with those above it | Peak of the long run over the short one's | Seconds for a tick |
|-|-|-|
| Before, seeds 0 to 7 | 1.25 to 2.5; four above 2 | 0.43 to 0.50 |
| While a substitute's link is full, its home regains one shard in each plan; seeds 0 to 15 | 1.1 to 2.7 | 0.37 to 0.49 |
| A node whose link has been full in the last 10 s regains nothing | 1.1 to 2.04 | 0.33 to 0.49 |
| A node that has been relieved before also waits after the plans for other links | 1.1 to 1.7 | 0.33 to 0.48 |
| Without steps, a delay that would prevent a return counts as a full link | 1.0 to 1.35 | 0.33 to 0.44 |

Without moves a tick takes 0.50 s. An earlier, partial fix moves the shards of a node that is behind stepwise. Its guess that the limit for a portable shard's messages mattered was wrong.

**Cost.** While links stay full, a repaired node regains one shard in 10 to 15 s. This has not run on separate machines.

**What remains.** In a run of 600 ticks, six of 16 seeds reach a placement that stays. The others still change the table 100 to 300 times, where they did 250 to 450 times, and
three peak at 2.0 to 2.6 times the short run. Every link of that cluster is saturated in bursts. Timers are throttled only while two thirds of a node's lanes are behind.

If the shards fill no other link, their home still gets them back about every 40 s, and is relieved again. Its round trips equal those of a link with little bandwidth, which must be tried under
load to see its repair. Comparing the nodes' byte rates could tell the two apart, and was not built.

**Test.** `longer_overload_costs_neither_throughput_nor_memory` has four seeds, default settings, and the bound of 1.5 that holds without moves. On a later build, one further seed had 1.56. It counts each tick exactly.
