# Many changes of globals passed the check

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** A counter in a subclass of a library's class, a mask, the order of a `dict`, a `cycle`, a generator and a table
  with lists all went back after a failover, without an error.
- **Cause.** The scan knew a list of types, and skipped every other object, and every object after the first 100,000.
- **Fix.** Each of these has a watch. Any other object of a library is compared by its reduced state (`_library_objects.py`), and
  containers past the limit by one native detector.
  Pages become writable when their detector is dropped, since a system call failed on freed memory that
  was still protected.
- **Rejected.** Following every attribute of a library's object, which reports its caches. Sorting each sparse matrix at the
  start, which would detach its `data` from a parallel array. Restoring its order after a turn (`sparse-restore-corrupts-views.md`).
- **Cost.** A library's object in a global makes turns wait for the complete comparison. A global with more than 100,000 objects
  takes longer to scan and to compare.
- **Tests.** `test_globals.py`. `test_unchecked_state.py` shows what is still missed.
