# The start of an overload looked like a few slow nodes

- **Found by** `overloaded_machines_do_no_more_work_for_a_step`, once starved nodes ticked less often. It then failed for 5 of 16 seeds, against 1 with the earlier ticks.
- **Symptom.** Two or ten seconds after all machines had become slow, the planner relieved half of them.
- **Cause.** The first reports are a minority, and later ones expired between two late ticks. The three steps for which a node must be slow were the fast ones before the overload.
- **Fix.** A member whose own ticks are over 200 ms late takes the cluster for overloaded. The count of steps restarts with an overload, and reports last as much longer as the failure timeout.
- **Failed attempts.** The longer lifetime alone: 5 of 16 still failed. A threshold of 50 ms: a leader that stopped for half of the time then kept its own roles.
- **Also.** A frame that was in transit for 0.4 s opened a control connection, which overload delays as much. That time now follows the failure timeout.
- **Test.** The same, now with 8 seeds.
