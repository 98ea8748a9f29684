# A closing message made the finish take feedback for input

**Found by** a model tester of the area `launch`.

**Symptom.** After its last step, an agent sent a summary on a client's request. The launch failed over the environment's answer to
the last action. So did a query that shared the environment's last turn.

**Cause.** An actor was classified by its last turn that sent anything, and a turn by any one client's message in it.

**Fix.** The kind covers all of an actor's turns that have sent, and all of a turn's messages. If they differ it is `Mixed`, which
is no evidence of input.

**Cost.** None.

**Test.** `test_unrelated_turns_do_not_change_what_is_input` in `python/tests/test_finishing_sources.py`.
