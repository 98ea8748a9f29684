# A node with a full disk rejoined several times a second

**Found by** a model tester, as a lead.

**Symptom.** With 1 MiB free and a supervisor that restarts at once, the node was evicted 85 times in a run of 25 s.

**Cause.** The node could start and join, and failed only at its next segment.

**Fix.** While its disk has no space for a segment, `node` waits up to 5 s before it starts. The same run then had 4 evictions.

**Rejected.** Refusing to start: a journal that has reached its size needs no more space.

**Cost.** 5 s for each start on a nearly full disk.

**Tests.** `start_is_delayed_while_no_segment_fits`, and `node_delays_its_start_while_no_segment_fits` on a real process.
