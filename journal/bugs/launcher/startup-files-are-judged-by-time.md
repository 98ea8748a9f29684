# Startup files were judged by time and presence, and not by what a process observed

**Found by** a model that tested the fixes for type formats and startup files.

| Symptom | Cause |
|-|-|
| A restarted node used a file that `mv` had put on the launcher's cache. Another host's stale cache passed too. | A written file was accepted by its modification time |
| It used an edited `np.memmap` file | `r+` counted as a write |
| It used an edited file that a spawned worker had read | Only forked workers had the log |
| It could not restart after the cache's source was deleted | Each absent input counted as missed by a listing |
| A script that prefetches in a thread could not launch | The set of files depended on timing |

**Fix.** [One rule](../../design/code-versions.md#one-rule-for-startup-files), in `_startup_manifest.py`. `r+` is a read unless the file has changed by `app.main()`. Spawned workers get the log and the copy.
The launcher now hashes the files that it writes as it starts, and a node wraps `os.stat`, `os.listdir` and their like until `app.main()`.

**Left.** A node that lists a directory for other files still stops if an input there is gone. [Other workers](child-processes-read-edited-files.md) came later.
A thread that ends just around `app.main()`, or a busy worker process, can give two launchers different ids. A polled file that changes needs `host_inputs`.

**Tests.** The last three of `python/tests/test_startup_inputs.py`, and `test_files_that_threads_and_worker_processes_read_are_kept` in `test_startup_files.py`.
