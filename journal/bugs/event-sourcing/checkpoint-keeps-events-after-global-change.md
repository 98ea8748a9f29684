# A checkpoint kept events after a handler had changed a global

- **Found by** a tester of learning models, a model.
- **Symptom.** After that failure, the corrected model with an edited event function could not resume from the launch's checkpoint.
- **Cause.** A checkpoint converts a state by loading it on its primary, and every load in that process failed with the error of the global.
- **Fix.** A load of a saved state no longer fails for that reason. A turn still does, before its handler and before its commit. It has no cost.
- **Test.** `test_a_checkpoint_has_plain_values_after_a_global_has_changed`.
