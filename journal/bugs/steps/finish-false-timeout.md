# The finish timed out while its backlog was falling

**Found by** a model tester of the area `steps`.

**Symptom.** An encoder turned 200 queued frames into 4,000 votes. The launch failed after `launch.client_timeout`, with the
cells taking 200 a second.

**Cause.** Only a new minimum of the total counted as progress, and the first total preceded the fan-out.

**Fix.** Progress is also the handling of work that an earlier cut had. Once that is done, the current work replaces it, up to
16 times, so an endless chain still fails. Any fall of the total would be too weak a test, since an endless chain's total
fluctuates.

**Cost.** An endless chain of messages fails about 10 s later.

**Test.** `test_backlog_that_grows_by_a_fan_out_does_not_time_out` in `python/tests/test_finishing_steps.py`.
