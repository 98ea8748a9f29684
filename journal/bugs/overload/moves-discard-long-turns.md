# Moves kept discarding a long turn

- **Found by** a model that tested the core.
- **Symptom.** A turn of 38 s started 22 times in 381 s and never committed, while its home machine stalled for 1 s in every 36. A turn that computed on a node's only core got that node relieved, with the same effect.
- **Cause.** The planner moved a primary without knowing of its turns, and a returning node waits at most 32 s for its shards.
- **Fix.** A discarded turn starts again as soon as the next primary does. So a primary reports a turn of its first 10 s that has run for 0.5 s, and the planner then leaves the shard there, unless
  its node drains. A turn may hang, so that wait ends after 60 s, and doubles each time that it is not enough.
- **Rejected.** Waiting for every long turn. A model that always has one would keep its shards on a slow machine.
- **Cost.** One move can still discard a turn. A shard with a hung turn returns or is relieved 60 s later, and then ever later.
- **Open.** A discarded turn [runs on beside the next one](../runtime/discarded-turn-overlaps.md).
- **Tests.** `long_turn_commits_although_its_home_keeps_failing` and `each_turn_that_outlasts_its_wait_doubles_the_next`.
