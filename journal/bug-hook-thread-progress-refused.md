# Progress reads of the hook's own thread beside a pool blocked a resumption

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** Each driver reported a read after other messages. Release `606d2c2` resumed the hook.
- **Cause.** Only a worker could be an observer, and the workers' order differs between drivers.
- **Fix.** A read without a stored value waits until the workers have completed the replay, if the hook's own thread has no accepted input left.
  That equals a pause of the thread, so the live value is valid for any use.
- **Rejected.** Treating the thread as an observer would give a read between two pools a later state, on which new input may depend.
- **Cost.** If the workers need the thread, it waits once for 5 s plus twice their longest send interval. The earlier rules then apply.
- **Open.** The hook is still refused if its own thread must start another pool, or send, before the accepted input ends.
- **Test.** `test_main_thread_reports_progress_beside_a_pool`, and `input_log/thread_tests.rs` with the expected failure
  `progress_reads_beside_two_successive_pools_resume`.
