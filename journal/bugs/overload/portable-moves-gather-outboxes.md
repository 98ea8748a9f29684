# Portable moves gather outboxes

**Found by** `timer_throttle::longer_overload_costs_no_throughput_and_bounded_memory` in CI, after an unrelated change of timing.

**Symptom.** With a saturated link, the largest outbox of a long overload peaked at 2.75 times that of a short one, where the test allows 2.

**Cause.** Shards with a backlog moved in one takeover, and their outboxes gathered on few nodes. The test has one seed, which had hidden the regression.

| Build | Peak of the long run over the short one's, seeds 0 to 7 |
|-|-|
| `985b585b` | 1.0 to 2.0 |
| `782b576f`, on which the test passed | 1.6 to 2.6 |
| `20686409` | 1.7 to 2.75; seven seeds above 2 |
| The same with no portable shard | 1.0 to 2.1 |
| The fix | 1.25 to 2.5; four seeds above 2 |

**Fix, in part.** A node that throttles its timers for its backlog moves its shards stepwise. This has not run on separate machines.

**Still open.** Seed 0 is the expected failure `shards_that_move_under_overload_at_most_double_an_outbox`. The guess that the larger limit for a portable shard's messages
caused it was wrong: that limit and the delay of refused moves change no figure.
