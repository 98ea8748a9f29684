# A background thread weakened the check of startup files

**Found by** a model that tested [startup-files-are-judged-by-time](startup-files-are-judged-by-time.md).

**Symptoms.** A script read `sessions/*/gain.txt` in a thread pool, beside a sleeping daemon thread. A directory was moved in during the run, and a restarted node used its files: 6 of 30 actors had other constants, with exit status 0.
With a prefetching thread instead, the pool's files were missing from the run's copy, and neither `--keep-code` nor `--upgrade-from` resumed after an edit.

**Cause.** A file that the launcher's background work had yet to read passed by its change time, which moving its directory keeps.
And once one busy thread had read a file, the files of all live threads left the code.

**Fix.**

- Such a file is new if any entry on its path, before or after resolving links, has changed together with its parent. A rename or a new link changes both.
  A new file in each does too, so a directory that the launcher knew passes if its last change has also set its modification time.
- Only the busy readers, the other threads of their pools, and executors that a daemon thread has started count as background.

**Rejected.** Matching threads by name between the launcher and a node: a pool's number shifts if only the launcher builds a cache, and a background thread can start others later.
Inode numbers: they differ between the hosts' own copies of a data set.

**What remains.** A known directory that is replaced and then gets a new entry passes, unless the node lists it and misses a recorded file.

**Tests.** `test_directory_that_is_moved_in_stops_the_nodes` and `test_files_of_an_idle_pool_are_kept_beside_a_busy_thread` in `python/tests/test_startup_inputs.py`.
