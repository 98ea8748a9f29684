# `Simulation` kept running the old `handle_steps`

- **Found by** a tester of learning models, a model.
- **Symptom.** An assignment to the method had no effect, even in a new simulation.
- **Cause.** The function and the row check's verdict were stored when the class was registered.
- **Fix.** Each batch looks the method up. Another function, or a new simulation, resets the verdict and is checked at once.
- **Test.** `test_replaced_handler_runs_and_is_checked`.
