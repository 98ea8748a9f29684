# A hook with a thread pool for each epoch could not resume

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** Each new driver failed with "the condition of a thread's run.wait_until does not hold".
- **Cause.** Since [an earlier fix](skipped-wait-ends-task.md), only the same thread could confirm a provisional skip, and it ended with its pool.
- **Fix.** A repeated message to that thread's last recipient confirms it too: threads have their own recipients, so the task has ended.
  The skipping thread's next message must still be a repeated one, also after the replay. A test for the end of the thread was rejected,
  because a join can return before thread-local destructors run.
- **Cost.** The confirmation is wrong if the open wait belongs to a later, unidentified task that sends nothing. That was not reproduced.
- **Test.** `repeated_message_to_the_last_recipient_confirms_a_provisional_skip`.
