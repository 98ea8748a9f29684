# A leader that has kept running surveys machines that were removed

**Found by** a test of the [survey's fix](survey-trusts-old-names.md), on real processes. The tester was a model. It is a regression of that fix, and is open. The old bug lost data, so the fix stays.

**Symptom.** Two of six machines were drained, stopped and removed from the cluster file. Later the controller's followers restarted just as the leader logged an entry. With every machine up,
the cluster waited for `declare-lost` of the removed two. With five members, one removed and one absent machine suffice.

**Cause.** Only the running member can be elected, because it has the longest log. It surveys the cluster file that it read at its start, and only one machine may stay silent.

**To try.** Read the cluster file again for a survey, or let a confirmed member omit those that its table has as drained and down.

**Test.** `leader_that_has_kept_running_waits_for_no_removed_machine` is expected to fail.
