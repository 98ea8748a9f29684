# After a stall, another thread's open wait was skipped

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** An actor got its next input during an episode, with status 0.
- **Cause.** The check of a guessed skip was dropped when another thread completed the replay.
- **Fix.** No rule can identify every wait in advance, so a guessed skip stays provisional until the thread's next message. A repeated message confirms it.
  A new one fails the launch. A late poll of the skipped conditions in Python was [a failed attempt](retained-condition-hangs.md).
- **Test.** `test_wait_of_a_new_pool_task_is_not_skipped[wait_after_another_task]`, which completes the replay before the new message.
