# A disk replacement waits for a machine that was already declared lost

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** Of three machines, one was lost and still in the cluster file. After a disk replacement, no shard served until a second `declare-lost`.
- **Cause.** The survey covers the new disk's addresses, and counts only declarations during the wait.
- **Fix.** The wait stays: the lost machine may have rejoined while this member was cut off, and then has the only current copy. `status` names the
  command, and the manual now says to remove a lost machine's addresses.
- **Why no rule is safe.** In both cases the member has kept running, lists the third machine as lost, and meets a new disk after a silence of
  its peer. Only the length of that silence differs, and no timeout may decide safety.
- **Tests.** `disk_replacement_does_not_wait_for_a_listed_machine_that_is_lost` is expected to fail. The last case of
  `declared_member_waits_for_a_machine_that_has_rejoined_without_it` needs the wait.
