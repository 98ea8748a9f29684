# A disk replacement waits for a machine that was already declared lost

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** Of three machines, one was lost and still in the cluster file. After a disk replacement, no shard served until a second `declare-lost`.
- **Cause.** The survey covers the new disk's addresses, and counts only declarations during the wait.
- **Fix.** The wait stays: the lost machine may have rejoined while this member was cut off, and then has the only current copy. `status` names the
  command, and the manual now says to remove a lost machine's addresses.
- **Test.** None.
