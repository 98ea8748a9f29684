# Under overload, the wrong nodes counted as slow

- **Found by** a model that ran more seeds of `overloaded_machines_do_no_more_work_for_a_step`, and another that slowed one of six nodes on four cores.
- **Symptom.** A third of the seeds moved shards between equal nodes. The one slow node kept its shards for over 8 s, which `0bea083a` moved after 3.
- **Cause.** At the onset the nodes' figures rise at different times. Later a node still compared itself with figures from before. And a cluster that shares its cores counts as overloaded, however short its steps.
- **Fix.** No node counts while the median is rising. Under overload the controller compares a node with the median of all reports, and 16 steps are enough. Sixty seeds then passed.
- **Tests.** That one, `no_node_counts_while_the_median_is_slowing_down` and `slow_machine_among_nodes_that_share_their_cores_waits_for_many_steps_or_two_periods`.
