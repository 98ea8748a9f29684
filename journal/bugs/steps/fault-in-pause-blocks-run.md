# A fault within a pause failed the run and each resumption

**Found by** a model that tested run control.

**Symptom.** After SIGTERM or a node's crash, the hook was blamed for a message to a loader that it had never sent.

**Cause.** The fault gave the blocked loader some room, so its queue had another number than the stored one.

**Fix.** The pause holds the loader. The comparison also ignores what a blocked relay has sent, for checkpoints of version 4. A request to a held relay fails, where it used to hang.

**Test.** `test_nothing_runs_within_a_pause_after_a_fault`, `test_request_to_a_held_sender_fails_and_names_it` and `test_pause_of_an_earlier_release_resumes` in `python/tests/test_pauses.py`.
