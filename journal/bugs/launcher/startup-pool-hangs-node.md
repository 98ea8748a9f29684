# A process pool at the top of a script could hang a starting node

**Found by** the model that fixed the startup files, when its new test timed out.

**Symptom.** A restarted node ran its script and its worker, and then logged nothing more.

**Cause,** by reading. The launcher starts nodes with `SIGTERM` ignored, and only `app.main()` replaced that, so earlier workers inherited it. `Pool.terminate` needs the signal if it takes the queue's lock before a worker does.

**Fix.** From `import seqmail` to `app.main()`, a handler discards the signal. Spawned and forked children get the default action.

**Test.** `test_files_that_threads_and_worker_processes_read_are_kept` in `python/tests/test_startup_files.py` asserts the worker's handler.
