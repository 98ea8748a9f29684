# A resumed launch hung in a worker's wait that had ended

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** Two threads whose arguments differ in each driver polled for their first episode without end.
- **Cause.** Once several threads had used a function and one was still waiting, all its waits counted as open. An earlier fix had added that rule.
- **Fix.** Such a wait is [unknown](pool-wait-skipped.md) and not open.
- **Test.** `test_ended_wait_of_a_task_with_varying_arguments_is_skipped`.
