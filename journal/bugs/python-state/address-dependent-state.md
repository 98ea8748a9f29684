# Four kinds of state that depend on addresses passed a save

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** Weights keyed by pairs of `id` were lost in a failover, and two kinds of set changed their order.
- **Cause.** The checks did not enter tuples or arrays of objects, and could not see into a `__hash__`. A global with a lambda
  could not be pickled, and so counted as unchanged.
- **Fix.** They enter both, and the verifying load compares the hashes of each set. A global's lambda is pickled by its path.
- **Cost.** One more verifying load for each class of set elements.
- **Tests.** `test_exact_loads.py`.
