# An edit reached a restarted node through joblib or `subprocess`

**Found by** a model that tested the startup files.

**Symptom.** The script loaded a constant in a joblib worker. After an edit of that file or of the worker's module, restarted nodes computed with the new value, with exit status 0.

**Cause.** Only `multiprocessing` passed the log of accesses and the run's copy to its workers.

**Fix.** From `import seqmail` to `app.main()`, `PYTHONPATH` has a `sitecustomize` that does the same in every Python child, and then imports the one that it hides. The child's imports count as files.
For other programs, `Popen` and `os.system` record the files that the command names. The launcher keeps the digest of each that has not changed since, and a node stops if its own differs.

**A regression,** found by a model that tested the fix. Those files were at first part of the code's id. The product of `make kernel.so` is absent in the first launch and looks like an input in the second, so an unchanged script could not resume.
The same test found commands whose files were missed: `bash -c`, patterns, variables, `cd`, and Python with `-I` or its own `PYTHONPATH`. See `test_script_whose_children_build_files_resumes`.

**A second regression,** found by a model that tested that fix. Every word was expanded as a pattern, so `find -name '*.log'` and `$((2 * 3))` made the launcher's growing log an input, and no node started. So did `ls *`.
Wildcards in quotes, escapes and arithmetic are now literal, the files of a process's standard output and error are skipped, and a pattern matches a `.log`, `.out` or `.err` file only if it ends so itself.
Any other matched file that changes needs `host_inputs`. See `test_logs_and_quoted_patterns_are_not_compared`.

| Rejected | Why |
|-|-|
| Patching joblib's preparation data | It would miss dask, Ray and plain scripts |
| An audit hook for `subprocess.Popen` | It cannot be removed, so each audited call of a handler would pay for it |
| Comparing the child's output | `hostname`, `git` and `nvidia-smi` differ by design |
| `ptrace` or `LD_PRELOAD` for other programs | Containers often forbid the first, and static programs ignore the second |

**What remains.** A file that another program opens without naming it in its command is not seen, like one that native code opens.

**Tests.** `test_files_that_other_python_processes_read_are_kept` and the two after it, in `python/tests/test_startup_inputs.py`.

**A gap,** found by a model that tested that fix. A named or matched file that was added or removed went unnoticed, since a file without a record counted as equal. The aim had been to let products pass.
The launcher now expands each command again at `app.main()`, and records its products as such. Any other file follows the rule for reads: it differs if it has appeared since the launcher's start, unless this process's start has made it,
and a recorded one differs if the command misses it. See `test_new_and_removed_files_of_a_command_stop_the_nodes`.
**Cost.** With `ls *` at startup, a new file in that directory stops a restarted node, until `host_inputs` has it. That program is valid, but no command line tells `ls *` from `cat *`, and a stop is better than other values: `test_new_file_that_a_command_matches_and_never_reads_is_no_change` is an expected failure. **Left.** A file that is added during a node's own start looks like its product.

**A regression,** found by a model that tested that fix. A later launcher built its product in another job's scratch directory, which its nodes took for a new file, since the metadata is the first launcher's.
Each launcher now passes the interval of its own start to its processes. See `test_run_resumes_with_rebuilt_products_and_caches`.
