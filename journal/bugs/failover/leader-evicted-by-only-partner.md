# A healthy leader was evicted by its only partner

**Found by** a run of the fault harness, once.

**Symptom.** While the third machine was off, a peer behind a one-way partition reported the leader, which evicted itself.

**Cause.** One reporter was a majority of the leader's partners, and a leader with nothing to report counted as silent.

**Fix.** The leader counts as running, and one machine's report against a running node is a bad link, which must last 4 failure timeouts.

**Cost.** None: two machines commit nothing without either one.

**Test.** `leader_is_not_evicted_at_once_by_its_only_partner` in `crates/seqmail-core/src/controller/eviction.rs`. The fault was not repeated on real processes.
