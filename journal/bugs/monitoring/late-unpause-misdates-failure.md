# The last machine to resume from a pause of all had the wrong failure time

- **Found by** a tester of the area `ending`, which was a model.
- **Symptom.** After 21 s, the history said "5.7 s down".
- **Cause.** No partner had seen the silence start, and a node gave its own downtime only after a restart.
- **Fix.** A node that rejoins within 10 s of its own pause gives the start of that pause. The tester also saw a misdated failure that counted twice, in 2 of 8
  staggered restarts of three machines. The test here failed under load for a failure that was listed twice. By reading, a node that has
  missed an eviction records the return as another interruption, which is now dropped. The wrong date on three machines had [another cause](staggered-restart-misdates-failure.md).
- **Test.** `test_machine_that_returns_last_has_the_failure_time_of_the_outage[False-False]`.
