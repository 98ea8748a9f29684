# A global dictionary with a NumPy scalar became a copy

- **Found by** a tester of the area `pyprocess`, which was a model.
- **Symptom.** `self.config is CONFIG` was false after a failover.
- **Cause.** The comparison with the saved items knew only Python's own scalars.
- **Fix.** NumPy's are compared by type and bytes.
- **Test.** `test_global_list_stays_the_same_object`.
