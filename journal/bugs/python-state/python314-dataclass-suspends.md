# On Python 3.14 a dataclass in the state suspended its actor

- **Found by** a model that tested the code and the tests in a review (`review`).
- **Symptom.** The launch failed with a changed global `__annotate_func__.__closure__[0].cell_contents['__slotnames__']`.
- **Cause.** That closure holds the class's dictionary, which was watched again without the exemptions of a namespace. CI ran only
  Python 3.11.
- **Fix.** A namespace is watched once, however it is reached, and annotation functions are not followed. `scripts/test` also runs
  Python 3.14.
- **Cost.** CI runs the Python tests twice.
- **Tests.** `test_reload_check.py` and `test_globals.py` on Python 3.14.
