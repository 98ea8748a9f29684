# One hung turn kept its shard from moving or becoming redundant

- **Found by** a tester of results and event-sourced values, a model. The fix in `moves-to-unverified-replicas.md` had caused it.
- **Symptom.** While an actor with recorded events blocked in a handler, `drain` and `wait_until_redundant` timed out, also after a failover.
- **Cause.** The pin waited for the actor's next recorded turn, which took its pending input, and could start only after the running one.
- **Fix.** A resave is a turn without input, before any other. Once a turn has run for 1 s, the node converts the recorded state instead. The
  running object's next patches refer to the old bytes, so the shard keeps those, and records that save as a whole state. The pin is gone by then,
  so a save that began before the last change of replicas is discarded, and its turn runs again. A counter that each turn reads decides that.
- **Not chosen.** Discarding every converted actor's turn is simpler, but a backup's restart would then repeat a turn of an hour.
- **Cost.** One more turn for each actor with events after a change of replicas, and a copy of a converted state until the actor's next save.
- **If the events do not replay,** the hung turn has the only copy of the value, so any move would lose it, and the pin stays. At first only the node's log said so.
  Now `status`, and the timeouts of `drain` and `wait_until_redundant`, name the actor.
- **Tests.** `a_new_replica_replaces_the_events_of_a_blocked_actor_and_keeps_its_turn`, `a_save_after_a_conversion_is_rebased_and_must_be_for_the_current_replicas`,
  `a_drain_moves_a_shard_only_after_its_states_with_events_are_saved_again`.
