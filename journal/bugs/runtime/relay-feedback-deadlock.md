# A relay and a step actor that sent it messages deadlocked

- **Found by** a model that tested the data path.
- **Symptom.** A sensor that also got a motor command in each step stopped for good after about 690 of 1,500 frames.
- **Cause.** The relay's messages waited for room at the step actor, so its own backlog paused that actor, whose step then waited too.
- **Fix.** The [detection of cycles](explicit-step-deadlock.md). An ordinary actor with a raised allowance has single pairs held, as a
  step actor does, so the client's input stays limited while the commands pass.
- **Rejected.** Letting a blocked relay handle other senders' messages fails as soon as those send votes too.
- **Cost.** The relay's queue of commands grows to about the number of steps by which its input leads.
- **Test.** `relay_that_gets_feedback_from_its_recipient_finishes` in `seqmail/tests/progress.rs`.
