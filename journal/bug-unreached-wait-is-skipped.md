# A pool task's wait that no earlier driver has reached is skipped (open)

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** Coroutines drove agents through `asyncio.to_thread`, and the launch was interrupted just before a task's wait for 160 ticks.
  The resumption went on after about 70 ticks, with status 0. No upgrade is needed.
- **Cause, by the code.** The task has no record. The thread's previous task has ended with an awaited message to a recipient that has input left,
  so `match_wait` presumes the wait ended. The thread's next task confirms the skip, and the new message comes from another thread.
- **Not tried.** Treating a function without any record as open, if the code is unchanged.
- **Test.** The expected failure `unreached_wait_is_polled_after_the_message_of_another_task`.
