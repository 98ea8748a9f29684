# `check-reloads` passed calls that differed, and failed a correct model

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** It printed "No call differs." for other sets of NumPy integers, decision trees and tables. A lambda as `combine`
  failed it.
- **Cause.** Such sets were compared by length, extension objects not at all, and tables as dictionaries by label. The recording
  pickled each `Reduction`.
- **Fix.** `_differences.py` matches the elements of sets, and compares columns and reduced forms. A reduction is recorded by
  name.
- **Tests.** `test_reload_check.py`.
