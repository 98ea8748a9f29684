# A hook's recorded read kept events, so the run resumed only with the same CPU and function

- **Found by** a tester of launches, a model.
- **Symptom.** After `run.read` of an event-sourced value, each driver on another CPU or with an edited function failed, although the checkpoint had plain values.
- **Cause.** The input log stored the node's saved bytes, and each new driver replayed their events.
- **Fix.** A read that is recorded first has a replica convert those states, in batches for each shard. It waits for a silent replica as for the read itself.
- **Regression.** The first fix gave the primary the client's whole timeout. A model that tested it failed a launch with an unrelated C call that held that node's interpreter.
  A fixed 250 ms for each replica then abandoned long replays, and made a read of 32 MB five to seven times slower.
  Now each replica gets 250 ms plus the replays' budget, doubled in each round, and a hook's read has no deadline. It still waits while all replicas' interpreters are held.
- **Not chosen.** A conversion in the driver, which may have another CPU already, and does not save states as a node does.
- **Cost.** One more round trip with those states, and their replay runs on the nodes. A read that an earlier release has recorded keeps its events.
- **Tests.** `plain_states_are_read_beside_a_replica_that_does_not_replay`, `test_continuation_with_another_cpu_repeats_a_read`, `plain_states_load_with_another_function_also_beside_a_stopped_node`.
