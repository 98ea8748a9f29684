# A correct declaration discarded the data of all intact machines

**Found by** a model tester of the area `recovery`.

**Symptom.** An old disk booted first and waited for a voter that had been retired since. `status` advised `declare-lost`, which was true of that
machine. The two machines with the current data then adopted the old table and set their journals aside.

**Cause.** `status` and the quorum rule knew only the old table, although the cluster file listed two silent addresses that it lacked. The new
generation then won by its version alone.

**Fix.** The survey of `old-disk-replays-declared-loss.md` waits for those addresses. `status` names them, and `declare-lost` declares nothing
unless it is given all of them. If they are declared wrongly, their nodes reject a generation that has committed nothing.

**Limit.** An old disk cannot ask a machine that neither its table nor any cluster file lists.

**Cost.** A retired address that stays in the cluster file must be named in such a declaration.

**Test.** `declaration_of_a_retired_voter_waits_for_the_machines_that_replaced_it` and
`generation_without_commits_does_not_replace_a_history_with_commits` in `crates/seqmail-sim/tests/scenarios/generations.rs`.
