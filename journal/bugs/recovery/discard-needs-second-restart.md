# Nodes that restarted right after `discard-generation` kept their journals

**Found by** a model that tested recovery, on real processes.

**Cause.** A node sets its journal aside only if it starts with a table that excludes it. The command returned once the kept generation had that table.

**Fix.** It also waits until each answering node of the discarded generation has stored it. A node that does not answer must be named with `--lost` and emptied, as before.

**Failed attempt.** The first fix waited only for the nodes that the table already excluded. A model tester showed that there are usually none at that moment, and the author had not rerun the report's script.

**Tests.** `discarded_nodes_join_after_one_immediate_restart`, and `machine_that_was_wrongly_declared_lost_keeps_its_commits_and_fails_the_audit`, which had hidden the bug by waiting for that itself.
