# The repair after one killed machine evicted healthy nodes

**Found by** a model tester of the area `scale`.

**Symptom.** On five machines with six nodes each and links of 10 Mbit/s, one kill caused 7 to 17 evictions of running nodes.

**Cause.** The repair's copies filled every link, and the detector took stalled connections for failures, as in `slow-link-evicts-nodes.md`. Each eviction started more copies.

**Fix and cost.** Those of that entry. The copies are not limited further, because that would lengthen the time with fewer replicas on fast links too.

**Test.** `stalled_connections_of_a_working_machine_link_get_the_congestion_timeout` in `crates/seqmail-core/src/controller/eviction.rs`.
