# An edit reached a restarted node through joblib or `subprocess`

**Found by** a model that tested the startup files.

**Symptom.** The script loaded a constant in a joblib worker. After an edit of that file or of the worker's module, restarted nodes computed with the new value, with exit status 0.

**Cause.** Only `multiprocessing` passed the log of accesses and the run's copy to its workers.

**Fix.** From `import seqmail` to `app.main()`, `PYTHONPATH` has a `sitecustomize` that does the same in every Python child, and then imports the one that it hides. The child's imports count as files.
For other programs, `Popen` and `os.system` record the files that the command names, like a file that is opened with `r+`: it is an input unless the child has changed it.

| Rejected | Why |
|-|-|
| Patching joblib's preparation data | It would miss dask, Ray and plain scripts |
| An audit hook for `subprocess.Popen` | It cannot be removed, so each audited call of a handler would pay for it |
| Comparing the child's output | `hostname`, `git` and `nvidia-smi` differ by design |
| `ptrace` or `LD_PRELOAD` for other programs | Containers often forbid the first, and static programs ignore the second |

**What remains.** A file that another program opens without naming it in its command is not seen, like one that native code opens.

**Tests.** `test_files_that_other_python_processes_read_are_kept` and the two after it, in `python/tests/test_startup_inputs.py`.
