# A second `Simulation` replaced the settings of an open one

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** A baseline ran with a variant's context variable.
- **Cause.** The first fix for each actor's settings kept one capture for the process.
- **Fix.** Each simulation has its own capture, which a call selects for its thread. Replacing the process's capture at each call would not do for a sweep in threads.
- **Cost.** While several are open, each turn calls the Python hooks. A `client` kept in a variable uses the capture that its thread selected last.
- **Test.** `test_open_simulations_keep_their_own_settings`, `test_threads_run_simulations_and_exit`.
