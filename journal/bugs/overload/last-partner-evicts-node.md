# One report evicted a running node

- **Found by** a model's run of `random` on 200 machines: `reporter_count=1 is_reporting=false`, 5 s after the creation.
- **Trace.** The node had been relieved 1.5 s earlier, and was evicted 76 ms after one partner had found it silent for 600 ms. So no rule for a lasting bad link applied, and
  that partner must have been a majority. The logs lack the table, so this is inferred.
- **Cause.** A relief takes a node's roles in several changes. A node without a role has five monitors, but one with a last role had one.
- **Fix.** A node whose partners are all on one machine gets those five monitors too, if the cluster has enough machines.
- **Rejected.** Treating one machine's report as a bad link. A dead node with one role would then stop its shard for 3.2 s longer.
- **Cost.** If such a node dies just as it gets the monitors, and its machine is silent, they report it after 800 ms.
- **Test.** `node_with_one_role_is_evicted_at_once_only_by_several_machines`.
