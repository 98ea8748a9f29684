# An actor's `decimal` precision held in only some of its turns

- **Found by** a model that tested other testers' leads (`leads`).
- **Symptom.** One actor's results had 50 or 28 digits, in another pattern in each run.
- **Cause.** The setting stayed on the worker thread, which other actors share.
- **Fix.** What a turn leaves different from the script's settings is saved with the actor's streams, and applied in its later
  turns.
- **Rejected.** An error: a handler that makes its settings at its start is correct.
- **Cost.** The header of the saved generators has two more optional fields.
- **Tests.** `test_turn_settings.py::test_each_actor_has_the_settings_of_the_script_and_its_own`.
