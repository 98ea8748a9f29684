# `--from` of a write-protected run failed at its end

- **Found by** a tester of the area `resume`, which was a model.
- **Symptom.** `on_finish` could not overwrite its own file.
- **Cause.** The copies of the results kept their mode.
- **Fix.** Their owner can write them.
- **Test.** `imported_file_is_writable`.
