# A global instance that held a NumPy function became a copy

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** `self.cell_type == EXCITATORY` was false after a failover if the instance held `np.tanh`.
- **Cause.** Any library object that is hashed by its address counted as mutable, and an instance that led to one was saved as a
  copy without an error.
- **Fix.** Such an instance is saved by name too. If it holds a mutable library object, each save compares its pickle with the
  first one, and a change is a `StateError`.
- **Cost.** One more pickle of such a global in each save that refers to it.
- **Tests.** `test_exact_loads.py::test_global_instance_with_a_library_object_stays_the_same_object`.
