# The root of a large reduction could not start

**Found by** a model tester of the area `datapath`.

**Symptom.** With `key_limit=1_000_000` and `delay=600`, the root was suspended for good.

**Cause.** Its first turn sent each block one vote for each step of the delay, 75 MB in all.

**Fix.** The root votes only as far ahead as 262,144 first votes allow, at least 16 steps. It schedules by its stored vote delay, so a running one keeps its own. No result changes.

**Cost.** Beyond that product, combiners lead the root by fewer steps than the delay.

**Test.** `test_root_starts_with_many_blocks_and_a_long_delay` in `python/tests/test_rewiring_limits.py`.
