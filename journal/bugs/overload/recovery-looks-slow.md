# A recovery caused plans

- **Found by** a model that read the logs of 48 and 200 machines.
- **Symptom.** A plan moved 485 shards during a partition. After a heal, machines were relieved for a network 30 times slower than the others'.
- **Cause.** Round trips spanned the partition, and the figures of a recovery show its backlog.
- **Fix.** For 5 s after a tenth of the nodes have changed, only stops count, and only once every shard runs.
- **Cost.** A slow disk or link is relieved up to 5 s later then, or 15 s if nodes keep failing.
- **Dropped.** Ignoring the probes of silent partners. No simulated case needed it.
- **Test.** `recovery_of_many_nodes_hides_latencies_for_a_limited_time_and_stops_never`.
