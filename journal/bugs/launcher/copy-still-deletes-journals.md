# A copy of a killed run still deleted the original's journals

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** After `mv run moved; cp -a moved copy`, the copy finished, and the original failed with empty data directories. So it did
  after a rename of the journals, and after `cp -r` or `cp -al` of an earlier release's run.
- **Cause.** The [owner record](copied-run-deletes-journals.md) had only paths, and any run directory that was not refused could delete.
- **Fix.** The record has the inode numbers of both directories, so a copy is refused after a rename too. Deletion needs proof: the run
  directory contains the journals, or has the inode number of the one that created them. Without a record, the creation time of the
  launch's directory tells a copy that consists of hard links.
- **Rejected.** Letting the original resume on journals that an unrecognized copy has advanced: its input log lacks the copy's entries.
- **Cost.** Journals without that proof stay on the disk. A copy whose original was deleted is refused until the journals are copied too.
- **Left open**, and [fixed later](../results/copy-takes-journals.md): an unrecognized copy advanced the journals.
- **Tests.** `test_copy_is_refused_after_a_rename`, `test_journals_without_an_owner_record_are_kept`, and
  `test_copy_cannot_advance_the_moved_journals_of_an_earlier_release`.
