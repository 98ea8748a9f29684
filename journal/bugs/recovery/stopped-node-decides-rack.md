# A node that had stopped still decided its machine's rack

**Found by** a tester (a model) of scaling, on real processes.

**Symptom.** A second node joined a machine with the wrong `--rack`, and was removed or died. `status` became `healthy` and listed every rack as survived. The loss of the machine's true rack destroyed 4 of 72 shards.

**Cause.** [The labeled node that joined last](mixed-labels-on-one-machine.md) decided, also when it was down, and members stay in the table. The report of two labels looked only at nodes that are up.

**Fix.** A labeled node that is up comes before one that is down, and a removed one counts only if the machine has no other. So the machine's label is always among those that the report compares.

**Rejected.** Reporting the stopped node's label too would keep the cluster `degraded` until a restart. Ignoring every node that is down would drop the label of a machine whose only labeled node fails.

**Test.** `label_of_a_node_that_is_down_or_removed_does_not_override_a_running_one`.
