# An interrupted wait for room dropped a hook's input

- **Found by** a model that reviewed the fixes for interrupted client calls.
- **Symptom.** The exception of `Run.request` had no `pending`, and every later input failed with "cannot send input".
- **Cause.** The interrupted message was discarded although its digest was recorded, and the binding discarded the request's number. By reading, a later
  message of the same batch could also find room, and take the discarded one's position in the recipient's sequence.
- **Fix.** That message and all later ones stay held until the next send or flush. The exception of a request has `pending`.
- **Cost.** One more copy of each message for a `Run` without an input log, as in a test of a hook.
- **Test.** `test_interrupted_wait_for_room_keeps_the_input_of_a_run`.
