# `Simulation` hung if its hook used a thread pool

- **Found by** a tester of step control, a model.
- **Symptom.** The constructor never returned.
- **Cause.** The hook yielded only in a call on its own thread, which waited for the pool. The pool's threads ran the cluster themselves, below the step limit of 0.
- **Fix.** Until the hook ends, any thread that waits in its clients suspends it, and is resumed by the caller's passes.
- **Cost.** A thread that computes cannot be told from an idle one. While another one waits, simulated time therefore stands still for it for only 100 ms of real time.
- **Test.** `test_threads_of_the_hook_wait_for_steps`.
