# A machine that booted late had the wrong failure time

**Found by** a tester of the area `pacing`, which was a model.

**Symptom.** After an outage of all machines, the last to return "failed" when the others returned, with a pause of 2.8 s instead of 24 s.

**Cause.** A partner's measured silence takes precedence over the node's own downtime, which an old disk overstates. But a partner
measures only from its own start, or from the end of its own pause.

**Fix.** Each link keeps the send time of a recent frame that the peer has confirmed. A partner records a silence only if it starts within
2 s of that time. The time since that frame is no substitute: it overstates the silence if the peer outlived the start of the partner's pause.

**Test.** `test_machine_that_returns_last_has_the_failure_time_of_the_outage`.
