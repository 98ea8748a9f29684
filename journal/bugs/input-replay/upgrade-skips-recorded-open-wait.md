# An upgraded run skipped a pool task's open wait (partly open)

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** Release `606d2c2` was interrupted, and the next release too, during a task's wait for 160 ticks. The third launch went on
  after about 75 ticks, with status 0.
- **Cause.** Commit `b62b6d3` presumed a worker's wait ended if the thread's last recipient had input of version 1 or 2 left, before it
  consulted the task's recorded counts. In a pool, that recipient can be another task's.
- **Fix.** Recorded counts of the task take precedence again.
- **Cost.** As before `b62b6d3`, the ended waits of such a task within old input can be polled too, so a condition that no longer holds
  refuses the launch. The expected failure is `ended_wait_of_a_task_with_an_open_wait_is_skipped`.
- **Open.** If the earlier release is interrupted during such a wait, nothing records it, and the first resumption can skip it. That
  was so before `b62b6d3` too. Polling it until a stall was not tried: it would delay each ended wait whose condition no longer holds.
- **Test.** `recorded_open_wait_is_polled_after_the_message_of_another_task`, and the expected failure
  `unrecorded_open_wait_is_polled_after_the_message_of_another_task`.
