# The planner moved shards between equally overloaded nodes

- **Found by** a model that tested the system's limits.
- **Symptom.** 150 identical nodes on 8 cores had 21 to 30 reliefs in 15 s. The first plan came 1.4 s after the model's start, before any step had ended.
- **Cause.** With 98% of the time spent waiting for a core, round trips ranged from 0.1 to 1.6 s, and counted against a round of 100 ms. Regret compares
  consecutive samples, which share most of their window, so that noise always repaid a plan.
- **Fix.** `controller/rebalance/persistence.rs`. A node counts as slow once it has been for three steps, or 5 s. While most nodes are late, it needs a verdict, for 10 s as well.
- **Cost.** If steps take over 170 ms, a first relief comes up to three steps later. In an overloaded cluster it takes 10 s or more.
- **Tests.** `overloaded_cluster_moves_only_the_shards_of_a_node_that_stays_slower` and `machine_that_is_slow_for_less_than_three_steps_keeps_its_shards`.
