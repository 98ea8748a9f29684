# A model that voted two steps ahead could not finish

**Found by** a model tester of the area `steps`.

**Symptom.** An endless ring that voted twice before its first step, or with `step=n + 2`, ran until `launch.client_timeout` and
failed.

**Cause.** The finish excused only as many votes as the declared delay. Each further step sent as many as it took.

**Fix.** The votes of a step actor that is not ahead of its recipient may stay, whatever their number
(`last-input-dropped.md`). A clock that names its steps is held by those, and not by its pairs' counts.

**Cost.** None.

**Test.** `test_endless_model_with_an_undeclared_lead_ends_at_a_common_step` in `python/tests/test_finishing_steps.py`.
