# Under `python -I` each node hashed strings differently

- **Found by** a model that tested the code and the tests in a review (`review`).
- **Symptom.** Thirty sends to `hash("total") % 1000` reached three actors, with status 0.
- **Cause.** `-I`, `-E` and `-R` ignore `PYTHONHASHSEED`, which the package set and trusted.
- **Fix.** A launch, a driver or a node with one of them, or with the value `random`, exits with an error. Python has no other way
  to set the seed.
- **Cost.** Such a command must use `-s -P` instead.
- **Tests.** `test_turn_settings.py::test_launch_with_random_string_hashes_is_refused`.
