# A resumed launch ran timers within the hook's pause

**Found by** a model that tested run control.

**Symptom.** A 50 ms timer fired about 40 times between two reads of one pause.

**Cause.** The replay set the last limit without held timers. Only the wait held them again, and that had a stored result.

**Fix.** The limit, the timers and the senders of a stored pause are set in one request. See [the design](../../design/pauses.md).

**Test.** `test_nothing_runs_within_a_pause_after_a_fault` in `python/tests/test_pauses.py`.
