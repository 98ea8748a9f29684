# A recipient that had called `skip_to_step(0)` lost results

- **Found by** a model that tested pacing.
- **Symptom.** A reduction's recipient skipped to step 0 and set its voters 17 s later. 262 of 300 results were gone, and it was suspended.
- **Cause.** A skip to step 0 changes nothing that is stored, so `timeouts.unused_votes` took the actor for one that had not started.
- **Fix.** That of `paused-actor-loses-votes.md`: no actor discards by time unless the run sets that timeout. With it, a skip to
  step 0 still declares nothing.
- **Test.** `recipient_that_starts_late_takes_every_result` in `crates/seqmail/tests/unused_votes.rs`.
