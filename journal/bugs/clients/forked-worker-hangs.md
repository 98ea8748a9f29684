# A forked worker hung when it dropped the inherited client

Found by a model that tested the `clients` area. The workers of a `multiprocessing.Pool` blocked for good when their
initializer replaced a global client. `close()` in a child panicked, and `poll` returned the parent's outputs.

**Cause.** `Drop` joined a thread that does not exist in the child, and every call used a mutex and a queue of the
parent.

**Fix.** `ProcessLocal` holds the client and its pending calls. In another process, each use raises `ClientError`, and
`close` and the drop leave the value alone.

**Test.** `test_forked_process_replaces_the_inherited_client` in `python/tests/test_client_outcomes.py`.
