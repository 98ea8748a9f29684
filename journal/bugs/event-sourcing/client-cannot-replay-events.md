# `read` and `inspect` failed on events that every node reproduced

- **Found by** a tester of learning models, a model.
- **Symptom.** With a set of strings as the event, each read raised `StateError` once the nodes recorded events.
- **Cause.** The reading process replayed the events, with another hash seed. Another CPU or library has the same effect.
- **Fix.** If a state with events does not load, the client has one of its replicas convert those bytes. Hooks do the same, and `inspect` always does.
- **Not chosen.** Converting for every read would move the replays of a polling `finish_when` onto the nodes.
- **Cost.** One more round trip with the whole state, for each read that would have failed.
- **Tests.** `a_client_with_other_results_reads_the_values_of_the_nodes`, `test_a_client_with_another_result_reads_the_value_of_the_nodes`.
