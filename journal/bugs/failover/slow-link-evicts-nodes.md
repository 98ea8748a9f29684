# A slow link evicted running nodes of a machine with several

**Found by** a model tester of the area `scale`.

**Symptom.** One of six machines with four nodes each was limited to 10 Mbit/s. In 55 s, 11 running nodes were evicted, one of them on a fast machine.

**Cause.** About 80 connections shared one overflowing queue, so some were always in TCP's retransmission backoff. Each counted as a bad link, and one
report from any node counted for its whole machine.

**Fix.** A machine counts against a suspect only if most of its nodes that monitor the suspect do. A link is cut only if no monitored connection between the two
machines works. Otherwise a running node gets 4 failure timeouts against a majority, and 16 against a minority. A node applies the same 16 to a peer
that is not its partner while another node of that peer's machine answers.

A node also closes a half-open connection to an earlier run of a peer that has just been admitted. It had reported the new run for that at once.

**Failed attempt.** Without the 4 timeouts against a majority, two evictions remained. One had only two reporters.

**Cost.** A fault of a single connection between machines with several nodes is acted on after about 14 s instead of 4 s, or 26 s instead of 6 s between nodes that share no shard. A killed node of such a machine that was reporting is evicted once its report has expired, after 0.4 s in a small cluster.

**Test.** `stalled_connections_of_a_working_machine_link_get_the_congestion_timeout` and `running_node_on_a_working_machine_link_gets_time_to_redial` in
`crates/seqmail-core/src/controller/eviction.rs`. `silent_nodes_of_running_machines_are_evicted_at_once` shows that a real failure is no slower.
