# `create` waited for a voter that it never asked

**Found by** a rerun of a model tester's script of the area `history`, once, under heavy load.

**Symptom.** `create` timed out after 60 s, although the cluster ran. A third node, which the cluster file did not list, was running too.

**Cause.** `create` waits until every voter reports the same durable voters, and asks only listed nodes. If it was slow, the unlisted node
had already been promoted. Pausing `create` for 3 s after the first table made it hang in 6 of 6 runs.

**Wrong guess.** `journal-backlog-deposes-leader.md`. A new cluster has no backlog.

**Fix.** A voter that is neither a founder nor listed need not report. It was promoted only after it had the log on disk.

**Test.** `creation_ends_after_an_unlisted_node_has_become_a_voter`.
