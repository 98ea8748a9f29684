# A restarted leader proposed a change that it could not commit

- **Found by** `restart_of_all_machines_waits_for_no_timer`, after an unrelated change of timing.
- **Symptom.** After a staggered stop of eight machines, 3 of 20 restarts took 715 ms instead of about 110.
- **Cause.** Four restarted voters need no survey, and three do. `can_commit` judged a removal as if the survey were complete, and the commit by the real one. The leader stepped down after 0.6 s, and its successor surveyed.
- **Fix.** Both use the real survey. None of 40 restarts then took over 120 ms.
- **Test.** The one above, which catches it only with some timings.

## The seeds without a leader

Seeds 1077, 1193 and `--racks` 1037 once had no leader after a total power loss with a destroyed machine, on commits that were not kept. This bug is a candidate, but it caused no lasting wait in 120 staggered stops with a destroyed machine.

In 600 more runs, power failed within 0.3 s of a controller member's kill, its return or the moves after it, and one machine was destroyed. 31 had no leader. All of them had four machines, of which only three were voters then, and three restarted
voters rightly wait for each other. So the likelier cause is a controller that had shrunk before the power failed. That is not shown for those seeds.
