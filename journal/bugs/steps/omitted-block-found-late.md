# A contribution from a block without members was found only at the finish

**Found by** a model's audit of the manual's limits.

**Symptom.** The results lacked it for the whole run, and without `launch` nothing reported it.

**Cause.** Its combiner has no setup, and cannot tell that from a late `start_reduction`.

**Fix.** A cut can: the root or any distributor names all combiners at once. Each periodic checkpoint of a launch and each audit with an application now check that.

**Cost.** An application with reductions reads the counters of each such cut again. The error comes up to one checkpoint interval late.

**Test.** `test_audit_finds_a_contribution_from_a_block_without_members` in `python/tests/test_reductions.py`, and
`test_periodic_checkpoint_finds_a_stray_contribution` in `python/tests/test_finishing.py`.
