# The drain of a replaced disk succeeded

**Found by** a tester (a model), as a lead, and confirmed by reading. It has not been shown on real processes.

**Symptom.** If a node's disk is replaced during its drain, `drain` reports success while the new node at that address takes its shards. Removing that machine is then a fault.

**Cause.** The call waited only until the old node id had no role.

**Fix.** A node that is up at that address and is not draining ends the call with `DrainConflict`. Letting it inherit the drain was rejected: draining, replacing and restarting is how a disk is exchanged.

**Test.** `new_disk_at_the_address_cancels_a_drain`.
