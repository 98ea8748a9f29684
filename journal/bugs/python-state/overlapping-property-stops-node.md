# Overlapping reads of a global's `cached_property` stopped the node

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** From Python 3.12, the property was reported as a changed global.
- **Cause.** It has no lock there, so each waiting turn assigned its own result.
- **Fix.** A lock for each watched instance and property.
- **Cost.** The later turns wait for the first.
- **Test.** `test_overlapping_turns_share_one_value_of_a_property`.
