# `debug` gave cached functions other random numbers than the nodes

- **Found by** a tester of leads, a model.
- **Symptom.** It reported no failure for a turn that failed on every node.
- **Cause.** Only nodes and hooks wrapped the caches.
- **Fix.** `debug`, `inspect` and `export` do too.
- **Test.** `test_cached_function_draws_the_numbers_of_the_nodes`.
