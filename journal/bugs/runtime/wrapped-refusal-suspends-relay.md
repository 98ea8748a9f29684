# A relay that replaced a refusal with its own exception was suspended

- **Found by** a tester of the area `ending`, which was a model.
- **Symptom.** A sensor that ran in release `606d2c2` stopped at its first refused vote.
- **Cause.** [An earlier fix](except-clause-error-waits.md) let only the refusal itself make a turn wait, although the manual promises that for any failure after a refused vote.
- **Fix.** That fix no longer applies to votes.
- **Test.** `test_relay_that_replaces_a_refusal_waits_for_room`.
