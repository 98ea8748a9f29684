# Late votes split a step into dozens of rounds

- **Found by** a model that tested the system's limits.
- **Symptom.** Under overload a step had 11 to 24 rounds, each with a record for each shard and a frame for each link. That spread the next step's votes as widely.
- **Cause.** A cohort's timeout ran from its first ready actor, and is learned only from steps that do not time out.
- **Fix.** Under overload, and after a step's first split, the timeout restarts with each further ready actor.
- **Failed attempt.** Restarting it always. Independent actors then no longer got ahead of a cohort with a slow machine: in 14 seeds of
  `actor_that_does_not_depend_on_a_late_machine_leaves_its_cohort`, 11 failed, against none. A probe that lasts three steps and all their rounds repaired that, and was not kept, because it splits healthy steps.
- **Test.** `under_overload_a_cohort_times_out_only_once_no_further_actor_becomes_ready`.
