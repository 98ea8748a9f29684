# A killed launch ignored a changed parameter

**Found by** a model that tested leads from a review, by reading.

**Symptom.** `--set gain=3` continued with the launch's gain of 2, after a warning.

**Cause.** A command that joined a launch was not compared with it.

**Fix.** Another `[application]` section is an error there too, unless the command has `--keep-code`.

**Test.** `test_killed_launch_refuses_other_parameters` in `python/tests/test_pauses.py`.
