# A progress thread ended the hold of `on_continue`

**Found by** a model that tested leads from a review.

**Symptom.** Two equal commands applied their parameters at steps 69 and 161. The manual listed it as a limit.

**Cause.** Each wait ended the hold, on any thread.

**Fix.** Only the hook's thread ends it. The cost: a hook that joins a thread which needs steps must call `release_steps` first, and otherwise fails after `launch.client_timeout` with that advice.

**Test.** `test_only_the_thread_of_on_continue_ends_its_hold` and `test_joined_thread_that_needs_the_held_steps_fails_with_the_remedy` in `python/tests/test_pauses.py`.
