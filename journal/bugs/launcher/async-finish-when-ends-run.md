# An `async` `finish_when` was true at once

Found by a model that tested the `leads` area. A model that needs 30 ticks was exported after none, with status 0.

**Cause.** The driver took the truth value of the coroutine. `Run.wait_until` and `LocalCluster.wait_until` did the
same.

**Fix.** The checks of [the other hooks](async-code-never-runs.md) apply to all three.

**Test.** `python/tests/test_deferred_calls.py`.
