# A process whose copy had joined elsewhere forked the history

**Found by** a tester of the area `ledger`, which was a model.

**Symptom.** Machine `a` was cut off, and its backup joined on `d`. `b` and `d` committed without `c`, and were killed. `a` and `c` then elected a
leader, and 15 of 24 reads lacked a confirmed request.

**Cause.** A process that has kept running is trusted to have all votes and records of its node id. That is false once a copy has acted under that id.

**Fix.** The handshake carries the version that last admitted the process. If the table has a later admission of that id, peers close the
connection and the process does not ask to join. A restart makes it an ordinary old disk.

The first version of the fix had the gaps of `copy-at-same-address-forks-history.md` and `unadmitted-original-forks-history.md`.

**Cost.** One number in the handshake. The superseded process needs a restart, which only its peers' logs say.

**Test.** `process_whose_copy_has_joined_elects_no_leader`.
