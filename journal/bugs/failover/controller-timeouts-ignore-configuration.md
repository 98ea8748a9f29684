# The controller's disk timeouts ignored `timeouts.failure`

**Found by** a tester of the area `core`, which was a model.

**Symptom.** With fsyncs of 2.2 s and `failure = "20s"`, a failover had not ended after 90 s. Each leader resigned after 2 s.

**Fix.** The three timeouts that wait for a disk are at least `failure`. That failover then takes 31 s.

**Rejected.** Scaling all of the controller's timeouts would slow down every election on fast disks.

**Test.** `leader_tolerates_a_disk_stall_within_the_failure_timeout`.
