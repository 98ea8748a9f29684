# A new step actor type failed the replay of an unchanged hook

**Found by** a model that tested run control.

**Symptom.** After `--upgrade-from`, `run_to_step(100)` differed from the earlier driver's `run_to_step(100)`.

**Cause.** The call's digest covered one entry for each step type.

**Fix.** The limits are stored in the call's result, and compared for the types that both drivers have. A stored `pause_steps` is completed for new types. Logs of version 4 have only the digest, and so still need the same types.

**Test.** `test_hook_repeats_its_limits_with_another_step_type` in `python/tests/test_pauses.py`.
