# `Path | Literal["none"]` turned the keyword into a path

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** `lesion = "none"` gave `PosixPath("none")`. `Path | SomeEnum` and `list[float] | list[int]` also took their first member.
- **Cause.** A union took the first member that converts, and every string converts to a `Path`.
- **Fix.** It takes the member that coerces the fewest strings to paths and integers to floats.
- **Rejected.** Preferring any unchanged value, which would turn `Noise | dict[str, Any]` into a dictionary.
- **Test.** `test_composite_parameters_are_converted_or_refused`.
