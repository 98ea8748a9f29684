# A burst of results suspended its actor and failed the launch

- **Found by** a model that tested clients.
- **Symptom.** A handler that emitted 100 MB faster than the driver stored it was suspended, and the launch ended with status 1.
- **Cause.** Only a refused vote made a failed turn wait. After any other refusal it was retried at once, three times.
- **Fix.** A third failure after a refusal makes the message or timer wait for that recipient. The retry is paced.
- **Failed attempt.** Making the actor a relay at the first such failure broke the isolation check in 8 of 1,400 seeds: an actor that
  handles its refusals and panics once for another reason then waited for a hung one. The runtime cannot see why a handler failed, so it
  waits only where it would have suspended, and still tries again at doubling intervals.
- **Cost.** Three rolled-back attempts each time that the recipient runs out of room.
- **Tests.** The two `*_that_fails_on_a_refusal_waits_for_room` in `seqmail/tests/progress.rs`.
