# Cached functions gave other results after a failover

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** A cached random projection became another matrix, and a changed result went back from 21 to 12, without an error.
- **Cause.** The check replaced the cache with a new one. So it skipped functions that had entries, seemed recursive or were
  imported late. It watched only 16 results, and only for built-in arguments.
- **Fix.** The function inside the existing cache is replaced, in nodes and in the driver. Every mutable result is watched until
  its eviction, except the parts that have another holder, which may be the actor's state.
- **Rejected.** Naming the stream after the script's import name, which would change the numbers of a resumed run. A
  `LocalCluster` uses `__main__` instead.
- **Cost.** A function with more than 16 mutable results makes turns wait for the complete comparison. A turn with a miss of a
  cached method walks the state once.
- **Tests.** `test_cached_functions.py`.
