# The script's `decimal` and `np.seterr` settings did not apply in handlers

- **Found by** a model that tested other testers' leads (`leads`).
- **Symptom.** A handler computed 0.12 and `inf` where a hook got 0.13 and a `FloatingPointError`.
- **Cause.** They are settings of the main thread, and each worker thread started with the defaults.
- **Fix.** Each turn, load and `combine` runs in a copy of the script's context (`settings.rs`). `_turn_settings.py` also applies
  the settings that libraries keep in thread-local variables.
- **Cost.** A copy of a context for each turn. With scikit-learn, PyTorch or a `decimal` setting, also two calls into Python.
- **Tests.** `test_turn_settings.py`, `optional/test_torch_settings.py`.
