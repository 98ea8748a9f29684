# Whether `apply` drew twice depended on the views in its process

**Found by** a model that tested the fix of [aliased-arguments](aliased-arguments.md), which had caused it.

**Symptom.** An event function drew from `np.random` and got a tuple. With a view of the value in a cache, an actor's results changed with a restart.

**Cause.** Any live view of the value made the call run again, and the second run continued the actor's random stream.

**Fix.** A call that has drawn runs again only for reasons that its arguments alone decide.

**What remains.** Such a second run still draws again, in every process alike. Restoring the streams before it would end that.

**Test.** `test_view_of_the_value_does_not_repeat_a_draw`.
