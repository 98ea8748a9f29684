# A voter whose type gained a step handler counted other messages as votes

- **Found by** a model that tested rewiring.
- **Symptom.** A sensor sent a logger 7 messages and, after that pair was reclaimed, a cell 3 counted votes. After an upgrade that gave it
  a step handler, its fourth vote was for step 10, and the cell was suspended.
- **Cause.** Since [pairs to step actors are reclaimed](../runtime/rewired-pairs-kept.md), they start above all reclaimed numbers. `derive_steps`
  still took a sequence number for a count of votes. It also counted ordinary messages to the actor's own type, which took no votes then.
- **Fix.** It uses `EdgeHistory::count_votes`, and leaves out the own type. A reclaimable pair counts as no votes, so the result does not
  depend on whether the pair was forgotten before the upgrade.
- **Not changed.** `status` picks the missing voter to name by its lowest sequence number. Each candidate owes the same step, so any is right.
- **Tests.** `crates/seqmail/tests/step_adoption.rs`.
