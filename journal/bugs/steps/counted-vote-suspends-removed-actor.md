# A sensor's next vote suspended a removed actor

**Found by** a model tester of the area `datapath`.

**Symptom.** The launch failed, and no new code could help, since the actor has no handler.

**Cause.** A removal skips to the last step, so each counted vote looked stale, which is an error for a living actor.

**Fix.** The scan discards every vote of a removed actor unchecked.

**Cost.** None.

**Test.** `test_removed_actor_discards_counted_votes` in `python/tests/test_rewiring_limits.py`.
