# An interruption during the poll of an unknown wait hung the next driver

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** No timeout ended the wait.
- **Cause.** Its start was stored under the task's new description, so the next driver took it for an open wait.
- **Fix.** An unknown wait is counted only under its function.
- **Test.** `unknown_wait_stays_unknown_after_an_interruption`.
