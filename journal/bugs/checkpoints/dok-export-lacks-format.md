# The export of a DOK matrix had no `format`

- **Found by** a model that reviewed the exports.
- **Symptom.** It had the entries and the shape, but nothing told it from a dictionary.
- **Cause.** It is a mapping, and only other objects got the field.
- **Fix.** Its `$attributes` have `format`. The entries keep their keys.
- **Test.** `test_dok_matrix_has_its_format`.
