# A copy at its original's address forked the history

**Found by** a model's reading of the fix in `superseded-process-forks-history.md`.

**Symptom.** In the simulator, a copy joined under the address and machine name of its cut-off original. Each then had a quorum with one peer.

**Cause.** Only an admission at another address or machine superseded a process. Incarnations could not decide it, because a dead process's
delayed join request could be admitted after its successor's, which would then have stayed out.

**Fix.** A join request is a compare-and-swap on the last admission of its id. A dead process cannot know its successor's, so any later
admission with another incarnation now supersedes a process.

**Limit.** A clone of a virtual machine's memory has the same incarnation and sends the same bytes. No peer can tell it from its original.

**Cost.** A node on an old disk needs a table with its last admission before it can join.

**Test.** `process_whose_copy_has_joined_at_the_same_address_elects_no_leader`.
