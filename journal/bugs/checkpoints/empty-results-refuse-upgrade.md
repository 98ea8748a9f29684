# An empty result of a reduction counted as a stored value

**Found by** a model that tested the fixes for type formats and startup files.

**Symptom.** A reduction's format could not change at a checkpoint where every contribution was `None`.

**Cause.** Each result is an envelope with the reduction's rules, and the check tested the vote's bytes.

**Fix.** For a pair with a reducer, it tests the envelope's value.

**Test.** `test_format_of_a_reduction_changes_while_its_results_are_empty` in `python/tests/test_type_formats.py`.
