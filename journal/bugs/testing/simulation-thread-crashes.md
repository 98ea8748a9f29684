# The interpreter crashed when a thread that had run a `Simulation` exited

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** `Fatal Python error: PyGILState_Release`.
- **Cause.** `attach_worker` retained the thread's state in a Rust thread-local. Python deletes the state of its own thread before that destructor runs.
- **Fix.** Only a thread without a state retains one. The test then showed that threads race to replace the process's generators, so a lock now covers that.
- **Test.** `test_threads_run_simulations_and_exit`.
