# `status` waits for a vote that the steps have passed

**Found by** a one-way cut of 20 of 200 machines at `0bea083a`. The tester was a model.

**Cause.** An evicted node that still answers reports the shards that others have taken over. The list of delays omitted such nodes, and the lists of voters and slow actors did not.

**Fix.** All three read the nodes through one filter.

**Test.** `evicted_node_names_no_missing_vote`.
