# `launch --from` reset every parameter to its default

**Found by** a model that tested run control.

**Symptom.** Without `--set` and `--config`, a continuation had a gain of 1 instead of 5, with status 0.

**Cause.** Only `--set` and `--from-step` loaded the origin's configuration.

**Fix.** `--from` without `--config` always does. A continuation that an earlier release has started with the defaults needs an empty `--config` to resume.

**Test.** `test_no_timer_fires_before_the_messages_of_on_continue` in `python/tests/test_pauses.py`.
