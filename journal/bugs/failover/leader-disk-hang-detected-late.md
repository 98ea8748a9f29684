# The leader's hung disk passed for congestion

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** It was evicted after 4.3 s instead of 2.4 s at most, if its machine had other nodes.

**Cause.** The leader counts as running, and a running node on a working machine link gets time to redial.

**Fix.** A leader whose own write is older than `timeouts.failure` gets no such time.

**Limit.** A node that sends reports while its disk hangs still gets that time.

**Cost.** None known.

**Test.** `hung_disk_of_the_leader_is_not_taken_for_congestion`.
