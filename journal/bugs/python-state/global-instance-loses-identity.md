# A global instance with a Numba function or a vectorizer became a copy

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** `self.phase == TRAIN` was false after a failover.
- **Cause.** Its pickle has a UUID or an address, so the loading process seemed to define another value.
- **Fix.** A Numba function is pickled by its path, and the comparison ignores the vectorizer's `_stop_words_id`.
- **Rejected.** Ignoring all private attributes, in which many libraries keep their values: an edited global would replace the saved one.
- **Cost.** None.
- **Test.** `test_global_instance_keeps_its_identity_when_caches_fill`.
