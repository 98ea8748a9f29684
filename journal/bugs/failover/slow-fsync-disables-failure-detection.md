# Slow fsyncs turned failure detection off

**Found by** a tester of the area `core`, which was a model.

**Symptom.** With fsyncs of 300 ms on every machine, a paused one was not evicted in 40 s.

**Cause.** Each tick that found a write older than 200 ms restarted every link's timeout. It was meant to keep nodes from blaming each other
when all disks stall together, but echoes do not wait for the disk.

**Fix.** A node with a stalled disk excuses only its peers' disk stalls, and still counts their silence.

**Left as it is.** A stall of the event loop still restarts every timeout. On a starved host, evictions would only add load.

**Test.** `silent_machine_is_evicted_while_every_disk_is_slow`.
