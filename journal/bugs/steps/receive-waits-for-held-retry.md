# In a pause, `run.receive` waited without end for a held retry

**Found by** a model that tested pauses.

**Symptom.** A sensor waited for room at the start of a pause. The hook asked it for a report, which it sent from a `wake_when_room` timer for another recipient, and waited for good. The previous release finished.

**Cause.** The pause held every such timer of the actor, and the hook looked for held recipients only in a pause with relays.

**Fix.** A pause holds pairs of an actor and a recipient. The hook's thread checks in each pause with a held sender, and also in `wait_until`. Other threads do not check, because the check holds timers and could race with the end of the pause.

**Test.** `test_held_sender_retries_to_another_recipient` in `python/tests/test_held_senders.py`, and `test_wait_for_a_held_sender_fails_and_names_it`.
