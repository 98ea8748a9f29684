# With round trips over 0.6 s, the controller kept no leader

- **Found by** a model that tested the fixes for overload. `0bea083a` has it too.
- **Symptom.** With round trips of 0.8 s, a killed node did not fail over in 60 s and 27 elections. Nothing was lost.
- **Cause.** A leader stepped down unless a quorum had responded within 0.6 s of its election.
- **Fix.** The first responses get at least twice the time that the votes took, up to 5 s. Later ones arrive a heartbeat apart at any round trip.
- **Failed attempt.** Adding the votes' time to the 0.6 s. That also changes fast elections, and a restart in `restart_of_all_machines_waits_for_no_timer` then took 811 ms.
  So that restart probably waits for a leader to step down. This was not traced.
- **Rejected, untested.** Following the overload timeout. That measures the gaps between echoes, which a constant delay does not lengthen.
- **Cost.** A leader that is cut off just after a slow election steps down up to 5 s later.
- **Later.** `slow-disks-evict-and-depose.md` has the stall under slow fsyncs, and `../recovery/leader-proposes-unsurveyed-voters.md` the slow restart.
- **Test.** `leader_commits_although_round_trips_exceed_the_quorum_timeout`.
