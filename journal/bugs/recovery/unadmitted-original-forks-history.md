# A voter that was confirmed before its admission forked the history

**Found by** a tester of the area `fencing`, which was a model, and by a model's reading of the code.

**Symptom.** A machine was cut off during a cold start, and its backup joined elsewhere. After a partition both sides confirmed requests, and
11 of 24 reads lacked one. In the simulator, a voter that was cut off just as a copy joined likewise had a quorum with the original.

**Cause.** The table supersedes processes by their admissions, but Raft confirmed a restarted voter before its admission. A confirmed original
without an admission was never rejected, and a confirmed copy had a quorum before enough voters rejected its original.

**Fix.** The barrier that ends a recovery is appended only after the admission has committed. Every member of the barrier's quorum has applied
that admission, and that quorum overlaps every other in a member besides the restarted one.

A poll beside a hung disk also confirmed a voter without an admission: see `copy-beside-hung-disk-forks-history.md`.

**Cost.** One byte in each Raft message. A restarted voter is confirmed one or two commits later, and in a cold start only after its wait.

**Test.** `copy_is_confirmed_only_once_the_other_voters_reject_the_original` and `voter_that_misses_the_admission_of_a_copy_gives_no_second_quorum`.
