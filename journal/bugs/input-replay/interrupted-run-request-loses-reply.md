# An interrupted `Run.request` lost its reply

Found by a model that reviewed the fixes for interrupted client calls. The exception had no `pending`, so a hook that caught it could
not get the reply to a request that the actor still handled.

**Cause.** The send and the wait were one call, and the request's number was local to it.

**Fix.** They are separate calls. The exception of an interrupted wait has `pending`, whose `wait` can be repeated.

**Test.** `test_interrupted_request_of_a_run_keeps_its_reply` in `python/tests/test_client_outcomes.py`.
