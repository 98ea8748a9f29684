# A load dropped keys that refer to each other

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** 36 cells with `dict[Cell, float]` had 107 of their 144 synapses after a failover.
- **Cause.** In a cycle, `pickle` inserts a key before its attributes are loaded. Unloaded attributes had the placeholder `None`,
  so all such keys were equal.
- **Fix.** A state with a class that has a `__hash__` in Python is loaded by an unpickler that records each insertion, and fills a
  container again at the end if a hash has changed (`_hashed_containers.py`). The verifying load now compares its copy with the
  actor (`_load_check.py`).
- **Rejected.** Restoring more kinds of attribute early: a hash may read a parent that is itself in the cycle.
- **Cost.** Such a state loads with the slower unpickler that is written in Python.
- **Tests.** `test_exact_loads.py::test_keys_that_refer_to_each_other_keep_their_entries`, `test_random_states.py`.
