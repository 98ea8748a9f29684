# A pool task's wait that no earlier driver has reached was skipped

- **Found by** a tester of the area `workers`, which was a model.
- **Symptom.** Coroutines drove agents through `asyncio.to_thread`, and the launch was interrupted just before a task's wait for 160 ticks.
  The resumption went on after about 70 ticks, with status 0. No upgrade is needed.
- **Cause, by the code.** The task has no record. The thread's previous task has ended with an awaited message to a recipient that has input left,
  so `match_wait` presumes the wait ended. The thread's next task confirms the skip, and the new message comes from another thread.
- **Fix.** A wait whose task and function have no record is polled, and skipped only if the replay stalls.
- **Cost.** After an edit of that function, an ended wait whose condition no longer holds delays the resumption by that stall.
- **Still open.** A function with ended waits in other tasks can be presumed ended in the same way, by the code.
- **Test.** `unreached_wait_is_polled_after_the_message_of_another_task`.
