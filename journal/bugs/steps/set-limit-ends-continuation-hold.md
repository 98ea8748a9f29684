# `set_step_limit` ended the hold of `on_continue`

**Found by** a model that tested pauses.

**Symptom.** A hook called `run.set_step_limit` and then sent a gain. Four equal continuations from step 50 applied it at the steps 51 to 54, and exited with 0.

**Cause.** Every change of the hook's limit ended the held part, although the manual says that only a wait, a request, `release_steps` or the return does.

**Fix.** Only a change that waits ends it. A hook that sets a limit and then streams input which needs steps now fails, and the error says where to wait.

**Test.** `test_no_timer_fires_before_the_messages_of_on_continue` in `python/tests/test_pauses.py`.
