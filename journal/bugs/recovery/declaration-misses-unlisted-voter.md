# `declare-lost` could time out before it reached the only surviving voter

**Found by** a model, in a simulation of a large cluster.

**Cause.** The client sent each repetition to one more node, which forwarded it to the controller members in its table. A Raft voter that the table no longer listed got it only when its own turn came.

**Fix.** The command polls every node's status anyway. The client now also sends its declarations to each node that reports a wait.

**Test.** `declaration_goes_to_each_node_that_reports_a_wait`.
