# A hung disk was never evicted while other fsyncs exceeded the failure timeout

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** With fsyncs of 900 ms elsewhere, a machine whose fsync hung stayed a member for 40 s.

**Cause.** A local write above `timeouts.failure` excused a peer's stall of any length.

**Fix.** It excuses only twice its own age, counted from the start of the peer's stall.

**Cost.** None known.

**Test.** `hung_disk_is_evicted_while_other_writes_exceed_the_failure_timeout`.
