# Python 3.13.0 to 3.13.5 hid a global object's attributes from the check

- **Found by** a model that tested the code and the tests in a review (`review`).
- **Symptom.** `SCHEDULE.rate *= 0.5` committed, and a restart gave 9.0 instead of 5.625.
- **Cause.** The detector used `tp_traverse`, which omits inline values there, and string keys in every version.
- **Fix.** It reads dictionaries with `PyDict_Next`.
- **Cost.** A dictionary has twice as many references to compare.
- **Tests.** `test_globals.py`, whose changes now follow an unchanged turn. The case `FLAGS` shows it on every version.
