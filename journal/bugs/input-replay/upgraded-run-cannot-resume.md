# A run with a leftover key could not be upgraded

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** With an unread key in a tagged enum the hook failed, and without it the parameters had changed.

**Cause.** The probe for unknown keys refused a file with which the last release had accepted input.

**Fix.** [The probe is removed](../launcher/probe-refuses-valid-parameters.md). A later check must exempt the keys with which a run has
accepted input.

**Test.** None of its own. The expected failure `unknown_key_in_a_buffered_table_is_refused` shows that such a key is accepted.
