# The last of three machines to restart had the wrong failure time, and counted twice

- **Found by** a tester of the area `ending`, which was a model.
- **Symptom.** Two of three machines were killed, the third restarted, and the two returned one by one. In 4 of 8 runs the last one "failed" at its
  return, with a pause of about 50 ms instead of 24 s, and the history counted four failures.
- **Cause.** That machine completes the controller's quorum, which may evict its old process just before it admits the new one. Its partners
  recorded the few milliseconds for which the *new* process had owed an echo, and a measured silence takes precedence over a node's own downtime.
  Also, the period in which it did not answer had ended with its observer's restart, and so counted as an earlier failure.
- **Fix.** A silence counts only if the link's last handshake was with the evicted process. A period without answers that overlaps its node's
  next failure is a part of it.
- **Failed attempt.** The first rule alone gave the right time, and still four failures in 3 of 7 runs.
- **Cost.** A node that is evicted after its restart is dated by its own downtime, which an old copy of its disk overstates.
- **Tests.** `silence_of_a_restarted_node_does_not_date_the_failure_of_its_old_process` in the simulator, `unreachable_period_within_a_downtime_is_no_second_failure`,
  and on real processes `test_machine_that_completes_the_quorum_has_the_failure_time_of_the_outage`, which failed in 1 of 8 runs without the fix.
