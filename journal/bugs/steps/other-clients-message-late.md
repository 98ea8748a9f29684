# A pause's message was late without an error if another client had paused

**Found by** a model that tested pauses.

**Symptom.** One client paused while a relay waited for room. Another sent a gain that an actor forwarded to that relay, and its `run_to_step` succeeded before the relay had the gain.

**Cause.** Only the pausing client knew the blocked work at the start of the pause.

**Fix.** The table has, for each held relay, the sum of the last numbers of its queues from actors. A held relay handles nothing, so any new message raises the sum. The held retries are pairs, so a new one shows too. Storing the queues themselves would grow the table with a relay's senders.

**Test.** `test_message_to_a_held_relay_fails_the_change_of_another_client` in `python/tests/test_held_senders.py`.
