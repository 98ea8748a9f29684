# A hung disk was never evicted while the others were slow

**Found by** a tester of the area `consensus`, which was a model, in the fix of `slow-fsync-disables-failure-detection.md`.

**Symptom.** With fsyncs of 300 ms elsewhere, a machine whose fsync hung stalled 24 of 40 shards for 40 s.

**Cause.** Any local write above 200 ms excused a peer's disk stall of any length.

**Fix.** Such a write only extends the peer's timeout to twice its own age. `hung-disk-beside-disks-above-timeout.md` covers older writes.

**Test.** `hung_disk_is_evicted_while_every_disk_is_slow`.
