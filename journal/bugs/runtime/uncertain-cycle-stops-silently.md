# Senders stopped at the bound for possible cycles, and nothing named it

**Found by** a model that audited the manual's limits.

**Symptom.** Beside 32 MiB of other queues in a shard, a sender in a cycle that no probe can confirm waits for good. `status` named only a missing vote.

**Change.** The recipient's node reports the delay `cycle` until that actor handles a message. `status` and the launcher then name `limits.shard_inbox_bytes`.

**Why it is no error.** The same state is ordinary backpressure if a client or a timer later supplies the missing vote, as in `voter_outside_an_uncertain_cycle_does_not_use_up_its_bound`.
Suspending the actor, or failing a launch after a timeout, would break such a program. A proof would need a cut of the whole cluster without timers or clients, which is not built.

**Why it stops.** Of `n` full queues, any one may be the one whose last message ends the wait, and nothing shows which. An accepted message cannot be dropped. So if each is to grow to the bound, memory must be
`n` times the bound, for any `n`. An equal share is the most that all can be promised. The tests in `growth_bounds.rs` assert that bound, its report and its remedy.

**Open.** A restore onto fewer shards stores a parked multicast once for each former shard: the expected failure `restore_onto_fewer_shards_stores_a_parked_multicast_once`.

**Test.** `uncertain_cycle_stops_at_an_equal_share_until_the_limits_are_raised`.
