# Whether `apply` drew twice depended on the views in its process

**Found by** a model that tested the fix of [aliased-arguments](aliased-arguments.md), which had caused it.

**Symptom.** An event function drew from `np.random` and got a tuple. With a view of the value in a cache, an actor's results changed with a restart.

**Cause.** Any live view of the value made the call run again, and the second run continued the actor's random stream.

**Fix.** A call that has drawn runs again only for reasons that its arguments alone decide.

**Second fix.** Such a second run still drew again, and a drawing call got a copy of a view inside a tuple. Now a first run that may be repeated draws from scratch streams.
If it has drawn, the call runs on the originals with the actor's streams, so it equals a plain call. Saving and restoring the streams was rejected: every call with a list would copy each generator's state.

**Cost.** A drawing function with such an argument always runs twice.

**Tests.** `test_view_of_the_value_does_not_repeat_a_draw` and `test_function_that_draws_has_the_result_of_a_plain_call`.
