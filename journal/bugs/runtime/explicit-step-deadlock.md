# Step actors that voted many steps ahead deadlocked

- **Found by** a model that tested the data path.
- **Symptom.** 60 actors that voted 30 steps ahead with `send_vote_for_step`, or with 30 initial votes, stopped at step 20 under default limits.
- **Cause.** A pair was paused above an allowance that only `set_vote_delay` raised. Each actor waited for room at a neighbor, which
  only that neighbor's step could make. Each earlier deadlock had been closed with an allowance for one shape of model.
- **Fix.** `shard/flow/wait_cycles.rs` finds any cycle of waits with probes, and doubles the allowance of its shortest queue, as Parks'
  scheduler does for process networks. An allowance for a step actor's votes covers its whole group in that shard, since a mesh
  would otherwise need a probe for each pair.
- **Rejected.** A lead in each vote closes one more shape. "The lowest step always runs" does not compare actors that step at
  different rates, and says nothing about relays and timers. Growth after a timeout alone would fill memory behind every hung actor.
- **Cost.** A stall of about 200 ms for each doubling, again after a failover. Up to 20 probes a second from a shard with waiting
  actors. A shard's inbox can exceed its limit by the bounds in `docs/flow-control.md`. A new lane message.
- **Limit.** Nothing tells an idle actor that waits for outside input from one that waits for a blocked actor. Such a queue grows only to
  the lower bound, and then waits without an error.
- **Tests.** In `seqmail/tests/progress.rs`: the ring, the two paths, and the random graphs.
