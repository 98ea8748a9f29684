# In-place updates of a sparse matrix were lost after a failover

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** `normalize(weights, copy=False)` and `weights.T *= 0.9` had no effect after a load. A weight sum of 50 became
  1,557.
- **Cause.** A loaded view had a `uint8` array as its `base`. SciPy copies an array that has less than half of its base's
  elements, so each transpose became a copy.
- **Fix.** A save records the dtype and shape of an unusual base (`state/bases.rs`), and a load rebuilds it. Views of one tensor
  share one storage again, and a subclass that owned its memory owns it again.
- **Rejected.** Storing the whole base, which can be a global data set.
- **Cost.** Python state format 2 and 3; 0 and 1 still load. The base of a short view takes up to twice the view's memory, and is
  not stored.
- **Tests.** `test_exact_loads.py`, `test_random_states.py`.
