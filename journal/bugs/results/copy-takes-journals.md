# An unrecognized copy took the original's journals

- **Found by** an audit of the expected failures, by a model.
- **Symptom.** A copy of a killed run advanced the journals, so that only it could resume. That took moved journals without an owner record, or a
  renamed original and a copy on another file system or at the old path.
- **Cause.** Each of those looked like a move, [which was accepted](../launcher/copy-still-deletes-journals.md).
- **Fix.** The file times decide for moved journals too. Another inode at another path is a copy on any file system, and so is one beside the renamed
  original.
- **Rejected.** A flag that adopts the journals: copying them already does that, and is safe.
- **Cost.** A killed run that has moved to another file system needs a copy of its journals.
- **Open.** A copy at the original's path is taken for a restored backup if the original has moved to another parent directory.
- **Tests.** `test_copy_cannot_advance_the_moved_journals_of_an_earlier_release`, which was an expected failure, and the two before
  `test_journals_without_an_owner_record_are_kept`.
