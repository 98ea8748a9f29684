# A Python node aborted after a disk error

- **Found by** a model that tested the core (`core`).
- **Symptom.** With sleeping handlers, 18 of 28 stops after a failed `fdatasync` ended with SIGABRT instead of status 1.
- **Cause.** `sys.exit` finalized the interpreter while worker threads were still in handlers.
- **Fix.** A node flushes its output and calls `os._exit`.
- **Cost.** A node runs no `atexit` functions, as before when a signal ended it.
- **Tests.** `test_node_exit.py`.
