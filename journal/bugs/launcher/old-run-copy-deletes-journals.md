# A copy of an earlier release's killed run deleted the original's journals

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** The copy finished, and the original failed with empty data directories.
- **Cause.** Earlier releases wrote no [owner record](copied-run-deletes-journals.md), so the first run directory claimed the journals.
- **Fix.** Their files do not have the run directory's path either, so file times decide. The original's `plan.json` was created before
  `created.json` and before the last write to the journals. Any other run directory is refused, unless it gets another `--data-dir`.
- **Cost.** An original is refused after a move across file systems, or after `chmod -R` on one without creation times, until its journals are
  moved too. A copy without preserved times that was made before the last write to the journals is not recognized.
- **Test.** `test_copy_cannot_take_the_journals_of_an_earlier_release`.
