# A reused pool skipped an open wait

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** An actor got its next input during an episode, with status 0.
- **Cause.** A thread's recipients, whose [remaining input ends a wait](pool-wait-skipped.md), included those of its earlier tasks.
- **Fix.** Only its last recipient counts. That can be another task's too, so such a skip is [provisional](stalled-function-skips-open-wait.md).
- **Test.** `test_wait_of_a_new_pool_task_is_not_skipped[wait_after_another_task]`.
