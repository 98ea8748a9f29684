# Optional, enum and nested parameters were not checked

Found by a tester, which was a model, in the test area `reports`. A field of type `bool | None` took the string
`"false"`, and an optional dataclass took a misspelled key.

## Cause

`parse_parameters` passed on every value whose annotation was not a dataclass or one of five types.

## Fix

Unions, containers, enums, literals and typed dictionaries are converted recursively. Only `Any` and `object` pass
unchecked, so a field whose annotation TOML cannot satisfy is now an error.

## Test

`test_composite_parameters_are_converted_or_refused` in `python/tests/test_definitions.py`.
