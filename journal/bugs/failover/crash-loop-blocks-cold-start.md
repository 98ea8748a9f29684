# A node in a crash loop kept the cluster down after a power loss

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** One machine did not return, another restarted every second on a full disk, and no shard served for 40 s.

**Cause.** Each run's join request restarted the controller's wait for absent members.

**Fix.** Each node extends that wait once.

**Cost.** None known.

**Test.** `node_in_a_crash_loop_does_not_prolong_a_cold_start`.
