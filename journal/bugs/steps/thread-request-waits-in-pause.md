# In a pause, another thread's request to a held sender never ended

**Found by** a model that read the pauses' code.

**Symptom.** A hook joined a thread whose request went to a sensor that waited for room. The launch hung, where the hook's own request fails and names the actor.

**Cause.** Only the hook's thread checked, because the check could change the hook's limit, and another thread may outlast the pause.

**Fix.** The check takes cuts that change nothing, and counts only if the same pause lasts after them. Every waiting thread makes it.

**Test.** `test_request_to_a_held_sender_fails_and_names_it` in `python/tests/test_pauses.py`.
