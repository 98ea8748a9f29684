# Progress reads of the hook's own thread beside a pool block a resumption (open)

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** Each driver reported a read after other messages. Release `606d2c2` resumed the hook.
- **Cause.** Only a worker can be an observer, and the workers' order differs between drivers.
- **Failed attempt, undone.** Commit `b62b6d3` delayed a read without a stored value until the workers had completed the replay,
  or had made no progress for 5 s. It assumed that this equals a pause of the thread, so that the live value is valid for any use.
  It turned refusals into wrong results: see `delayed-read-misses-stored-value.md` and `delayed-read-restarts-stopped-worker.md`.
- **Rejected.** Treating the thread as an observer would give a read between two pools a later state, on which new input may depend.
- **Test.** The expected failure `test_main_thread_reports_progress_beside_a_pool`.
