# An edit of a file that a thread pool had read reached a running launch

**Found by** a model that tested the operator's tools.

**Symptom.** With `pool.map(np.load, paths)` in the script, a restarted node used the edited file.

**Cause.** A read counted only below a module's top level, and a worker thread has none on its stack. A forked worker recorded its reads only in its own memory.

**Fix.** A thread counts while any module of the user runs on the main thread. Asking for the *innermost* module there would make the code's id depend on a race with a library's import.
Forked processes append their paths to a shared memory file. [Spawned ones](startup-files-are-judged-by-time.md) came later.

**Test.** `test_files_that_threads_and_worker_processes_read_are_kept` in `python/tests/test_startup_files.py`.
