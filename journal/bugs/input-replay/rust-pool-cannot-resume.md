# A Rust hook with two workers could not resume

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** Each driver failed at the first new message after a skipped wait, whose condition held.
- **Cause.** The wait was skipped provisionally without a poll.
- **Fix.** The condition is polled once before any provisional skip, which settles each condition that stays true.
- **Cost.** One poll for each such wait in a replay.
- **Test.** `test_wait_of_a_new_pool_task_is_not_skipped[wait_after_another_task]`, now that both languages have the same code path.
