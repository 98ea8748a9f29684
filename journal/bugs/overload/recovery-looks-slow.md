# A partition and its recovery caused plans

- **Found by** a model that read the logs of 48 and 200 machines.
- **Symptom.** At the start of a partition a plan emptied 75 machines. After the heal, machines were relieved for a network 30 times slower than the others'.
- **Cause.** Unanswered probes counted as the prober's own delay, and the figures of a recovery show its backlog.
- **Fix.** A silent partner's probes do not count. For 5 s after a tenth of the nodes have changed, only stops count, and only once every shard runs.
- **Cost.** A slow disk or link is relieved up to 5 s later then, or 15 s if nodes keep failing.
- **Tests.** `silent_partners_make_no_machine_slow` and `recovery_of_many_nodes_hides_latencies_for_a_limited_time_and_stops_never`.
