# A retained condition was polled after its loop variable had advanced

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** The launch hung.
- **Cause.** [A provisionally skipped condition](stalled-function-skips-open-wait.md) was called in the next `run.send`, and a Python closure binds late.
- **Fix.** No condition is called after its wait has returned. The wait is [identified, or its skip must be confirmed](skipped-wait-ends-task.md).
- **Test.** `test_results_directory_does_not_hide_the_task_of_a_wait`.
