# An `lru_cache` did not bound a turn's memory

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A turn that read 300 chunks of 4 MB through a cache of two entries took 1.2 GB.
- **Cause.** The watch of cached results dropped evicted ones only between turns.
- **Fix.** It also compares and drops them at a miss.
- **Cost.** That comparison is part of the turn.
- **Test.** `test_evicted_results_are_freed_within_a_turn`.
