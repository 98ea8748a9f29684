# `--skip-lost-outputs` omitted intact outputs of a running launch

- **Found by** a tester of the area `operator`, which was a model.
- **Symptom.** With a node killed during the export, half of the rows were reported as lost, although their files were intact.
- **Cause.** The files were listed before the cut, and the driver stored more until then.
- **Fix.** They are listed at the first read, which follows the cut. A table whose outputs are all lost is now written too, so that its warning
  appears.
- **Tests.** `file_that_is_stored_before_the_cut_is_not_skipped` in `launch/output_log.rs`.
