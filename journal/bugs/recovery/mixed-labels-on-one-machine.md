# Mixed labels on one machine

**Found by** a review of the design, and reproduced by a tester of racks. Both were models.

**Symptom.** Two machines ran one node with `--rack` and one without. `status` listed their rack as survived. It returned on old disks, elected a leader, and lost an accepted message of each of 40 actors.

**Cause.** The quorum and its survey read each node's own label, and the placement that of the machine's last node.

**Fix.** `Table::get_rack` and `FailureDomains` share one rule: the labeled node that joined last decides. A machine whose running nodes have different labels makes `status`
`degraded`, both racks critical, and `wait_until_redundant` wait. Refusing such a node was rejected, since a rolling change of labels passes through that state.

**Cost.** To remove a label, restart all nodes of the machine without it.

**Tests.** `nodes_of_one_machine_have_one_rack_in_the_quorum_and_the_placement`, `machine_with_two_labels_is_reported_and_neither_rack_is_survived`.
