# Moves in an idle cluster caused further moves forever

**Found by** one of 4,400 unused simulator seeds, in its phase with slow links.

**Symptom.** Five machines without any load exchanged the relief of two nodes every 2 s, so some shard was always moving.

**Cause.** A node can be slow only while the cluster has work, and any uncommitted record counted as work. Each move starts an epoch with an empty record.
The copies for a returning node then filled its link, it was relieved, and the node that this displaced from the budget got the next copies.

**Wrong guess.** That the shard in the report was stuck because its backup was also its witness. That is normal until the new pair is recorded.

**Fix.** Only uncommitted bytes count as work. Under load, a return's own copies can still make a node slow.

**Test.** `moves_in_an_idle_cluster_relieve_no_node`.
