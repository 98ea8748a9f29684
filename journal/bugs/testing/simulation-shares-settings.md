# `Simulation` and `debug` gave all actors the calling thread's settings

- **Found by** the author of the test of generated stacks, a model.
- **Symptom.** A context variable that one actor set changed the steps of all others, and stayed set for the caller.
- **Cause.** Only a node captured the script's settings, without which a turn neither applies nor saves any.
- **Fix.** A simulation captures them when it is created, and the last one to close releases them.
- **Cost.** A setting that the caller changes afterwards no longer reaches the handlers, as on a node.
- **Tests.** `test_simulation_keeps_settings_for_each_actor`, and `test_generated_stacks.py`.
