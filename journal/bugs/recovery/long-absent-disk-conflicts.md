# A harmless disk that had missed 64 forks stopped the cluster

**Found by** a model that audited the manual's limits. A test asserted the conflict.

**Symptom.** A machine returned after 64 recoveries of one shard, with no commit that the run lacked. The whole cluster refused sends until `discard-generation`.

**Cause.** The table kept 64 forks of each shard, and a disk from before them could not be compared.

| Option | Verdict |
|-|-|
| Keep the forks that an absent member needs | Rejected: the table forgets replaced disks, and an old copy can be of any age. |
| Keep one list of generations for the whole table | Rejected: a confirmation's fork has a position in one shard, and starts no generation. |
| Keep dropped forks only in the controller | Rejected: the returning node makes the comparison, so it needs a new exchange, and the state is as large. |
| Keep such a disk out, and continue | Rejected: a real conflict would no longer stop the run. |
| Keep all, and send only new ones in a delta | Chosen. It is exact, and deltas are smaller than before. |

**Cost.** The table grows by about 25 bytes for each shard of a recovery: by calculation 40 kB for a generation on 200 nodes. An ordinary failover adds nothing, and a restore starts again.
A table of format version 4 with 64 forks has lost the earlier ones, so a disk from before those still conflicts.

**Tests.** `machine_without_lost_commits_rejoins_after_any_number_of_forks` replaces the test that asserted the conflict in the same scenario. The simulator no longer accepts a divergence
beside a full list. Also `delta_has_only_the_new_forks` and `disk_that_precedes_a_full_fork_list_of_version_4_cannot_be_compared`.
