# A read that timed out in a pool's thread made the run unresumable

**Found by** a model that tested hooks under pauses of all processes.

**Symptom.** After a stop of 65 s, as by `scontrol suspend`, one `run.read` raised `ClientTimeoutError`. Every later driver and launch got that error again.

**Cause.** A timeout was stored as the call's result, and it counted because other threads had sent input afterwards.

**Fix.** A read has no timeout in `run.read`, or in the function of `record` or `wait_until`, as `run.request` has none. The driver's monitor detects a lost cluster.

| Rejected | Why |
|-|-|
| Storing a failure only once its own thread sends | Another thread may have caught it from a future, and a pool reuses its threads |
| Dropping stored timeouts when the hook fails | An earlier one may have been caught, and retried under a new key |

**Left.** The timeout of a `receive` or a request inside `record` is still a result, since a hook may poll with it.

**Test.** `python/tests/test_hook_interruptions.py`.
