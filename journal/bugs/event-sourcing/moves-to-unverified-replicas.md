# Shards moved to a node that had replayed no sample

- **Found by** a design review, and reproduced by a tester of open leads. Both were models.
- **Symptom.** A node restarted with other BLAS kernels and got its shards back. 7 of 24 actors were suspended there.
- **Cause.** The count of passed samples belonged to the recording process, and no change of its replicas reset it. A move did not ask the primary.
- **Fix.** Samples count for each replica's process, and the core shows the driver each table before a turn starts under it. After any change
  of a shard's replicas, its primary saves every state with events again, which writes bytes unless all replicas are verified. That includes
  idle, unloaded and suspended actors. Until those saves commit, the primary reports no standby as ready, and the table pins the shard: no move
  replaces its primary, and it does not count as redundant. The pin arrives in the report that completes the epoch, before which nothing moves.
- **Not chosen.** Withholding that report would delay every failover by the saves. A veto in the periodic reports expires with them, so a timeout
  would decide. Asking an old node to convert a state after a failed load fails once the last such node is drained.
- **Cost.** After a failure or a move, the neighboring nodes write one or a few snapshots of each value. The shards with events need one more
  table change, and a hung turn delays their moves. A suspended actor tries its input again, as after a failover.
- **Also.** The interval between samples now grows while a replica does not answer, and a replica queues at most 32.
- **Tests.** `idle_actors_move_to_a_restarted_node_with_other_results`, `a_drain_moves_a_shard_only_after_its_states_with_events_are_saved_again`,
  `a_new_replica_replaces_the_events_of_a_suspended_actor`, `rebalance/pin_tests.rs`.
- **Failed attempt.** The first version also saved a named client whose state happened to end in the byte that marks events, and so suspended it.
  The reproduction script showed that (`the_filter_does_not_see_the_state_of_a_named_client`).
