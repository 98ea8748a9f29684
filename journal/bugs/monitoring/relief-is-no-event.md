# History omits a machine that lost its shards for being slow

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Cause.** No event described a relief.

**Fix.** Controller members record when a node is relieved or has a substitute for every shard, and when that ends. Noisy machines have several such changes a second, so the history
keeps only the last 200, and they displace no failure.

**Test.** `each_relief_is_one_event_and_reliefs_displace_no_failure`, `machines_that_are_relieved_together_are_one_event`.
