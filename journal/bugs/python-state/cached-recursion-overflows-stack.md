# A memoized recursion overflowed the stack

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** On Python 3.11, a depth of 10,000 killed the node. The previous release reached 15,000.
- **Cause.** The wrapper of each miss enters the interpreter once more.
- **Fix.** A node's threads have stacks of 32 MiB instead of 8.
- **Cost.** Address space only.
- **Test.** `test_cached_recursion_has_the_depth_of_plain_python`.
