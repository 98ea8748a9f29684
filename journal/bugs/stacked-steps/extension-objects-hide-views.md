# Views in extension objects kept their old values

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** An unsaved `numba.typed.List`, record or flat iterator differed from its stacked attribute until a load.
- **Cause.** These objects hide their arrays from `gc.get_referents`.
- **Fix.** The search reads them, `nditer`, `broadcast` and `numba.typed.Dict` explicitly. Other opaque objects remain open (`hidden-view-goes-stale.md`).
- **Test.** `test_view_that_the_garbage_collector_misses_follows_its_attribute`.
