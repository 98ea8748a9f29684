# `handle_steps` ignored its actors' settings

- **Found by** a tester of leads, a model.
- **Symptom.** A gain that `handle_start` had set in a context variable was 1 instead of 5 in every step.
- **Cause.** The call got no streams, which hold the settings.
- **Fix.** Only actors with equal settings share a stack, and the call runs with them. They are compared by `repr`, since `1 == 1.0`.
- **Cost.** One `repr` in each step of an actor that has settings. A setting that differs for each actor gives single rows.
- **Test.** `test_nodes_keep_settings_and_alignment_through_a_failover`.
