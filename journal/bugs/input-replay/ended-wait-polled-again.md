# An ended wait was polled again before its thread's next task

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** The launch hung.
- **Cause.** Later input had made the retained condition false.
- **Fix.** [No condition is retained](retained-condition-hangs.md). Another thread's message does not confirm a skip, as the report suggested: in a
  pool, the wait may belong to another task than the thread's last message.
- **Test.** `test_results_directory_does_not_hide_the_task_of_a_wait`.
