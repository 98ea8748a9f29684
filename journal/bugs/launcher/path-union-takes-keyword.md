# `Path | Literal["none"]` turned the keyword into a path

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** `lesion = "none"` gave `PosixPath("none")`. So did `Path | SomeEnum`.
- **Cause.** A union took the first member that converts, and every string converts to a `Path`.
- **Fix.** A `Literal`, and an enum for a string, go before the other members. Among containers, such as `list[float] | list[int]`, the order decides.
- **Failed attempt.** Ranking the results by their numbers of paths and floats. A model that tested the area `settings` showed that
  `list[float] | set[float]` then dropped repeated items, and that a later member's exception failed a valid file.
- **Rejected.** Preferring any unchanged value, which would turn `Noise | dict[str, Any]` into a dictionary.
- **Test.** `test_composite_parameters_are_converted_or_refused`.
