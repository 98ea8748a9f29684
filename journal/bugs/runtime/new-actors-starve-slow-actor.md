# Jobs in new actors starved an actor that was known to be slow

- **Found by** a model that tested parked messages.
- **Symptom.** Beside 150 chains of 40 ms jobs, each job in a new actor, an actor with one earlier slow turn gave no reply in 30 s.
- **Cause.** A deferred turn started only while fewer turns computed than there are cores. The loop starts first turns up to a higher limit,
  so the count never fell that low.
- **Fix.** When a turn without an assigned core stops computing, and no turn with one computes, the oldest deferred turn replaces it.
- **Rejected.** Counting only the turns with an assigned core. Deferred turns would then keep the loop stopped for the whole of a long first turn.
- **Cost.** A loop that is at its limit waits for one more turn to end. Under such a load, deferred turns run one at a time.
- **Test.** `deferred_turns_alternate_with_first_turns_that_occupy_every_core` in `node/scheduler.rs`.
