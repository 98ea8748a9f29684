# A slow actor that sent nothing was never known to be slow

- **Found by** a model that tested voting.
- **Symptom.** Beside 100 actors on one core that computed for 40 ms and sent nothing, a request to an idle actor took 2.1 to 4.7 s in every round.
- **Cause.** A turn without sends is saved by a later turn that calls no handler. That took under 1 ms, so the actor counted as quick again,
  and each of its turns stalled the loop.
- **Fix.** The end of a turn that only saves a slow actor leaves its recorded workload unchanged.
- **Rejected.** A record for each kind of turn. A quick handler returns its actor to the loop, as documented, also between slow steps.
- **Cost.** None.
- **Test.** `actor_stays_slow_after_a_quick_save` in `node/scheduler.rs`.
