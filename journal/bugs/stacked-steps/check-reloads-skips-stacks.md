# `check-reloads` compared no call of `handle_steps`

- **Found by** a tester of learning models, a model.
- **Symptom.** It printed "No call differs" for a stale cache.
- **Cause.** Only the handlers of single actors went through the recorder.
- **Fix.** While it records, a node runs single rows. An object with the stacked attributes stands for the actor, so the recorder and the comparison are the same.
- **Cost.** The recorded run is slower.
- **Test.** `test_stacked_steps_are_compared`.
