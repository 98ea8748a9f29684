# A stalled disk extended its own timeout

**Found by** a tester of the area `core`, which was a model.

**Symptom.** A machine with fsyncs of 1.5 s was never evicted, and a model ran 10 of 300 steps.

**Cause.** During a reported disk stall, each prompt echo recorded the stall's age as an echo delay, and the timeout is twice that delay.

**Fix.** An echo delay starts at the peer's previous sign of life. The same run then has 281 steps, and seven evictions of that machine.

**Cost.** An fsync of over a second now evicts its node, as `timeouts.failure` documents. Before, that took 2.6 s.

**Test.** `stalled_disk_does_not_extend_its_own_timeout`.
