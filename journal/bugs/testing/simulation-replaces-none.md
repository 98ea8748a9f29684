# `Simulation` replaced a parameter of `None` with its default

- **Found by** a tester of step control, a model.
- **Symptom.** `Parameters(clip=None)` ran with `clip=1.0`.
- **Cause.** TOML has no null, so the key was dropped.
- **Fix.** A reserved table stands for `None`, also in lists and mappings, and `parse_parameters` checks it against the annotation. An error would have refused a valid sweep.
- **Test.** `test_parameter_may_be_none`.
