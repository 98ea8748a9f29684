# `restore` ran a checkpoint that lacked a message

**Found by** a model's review of the documents.

**Symptom.** A checkpoint with valid checksums that failed `audit` restored without an error, and its actors ran.

**Cause.** The restore checked each record, but did not compare the two ends of a pair.

**Fix.** It audits the file first. After a mismatch it still imports the records, leaves the run stopped, and fails.

**Rejected.** A refusal before the import would leave no way to inspect or continue the only copy of a run.

**Cost.** One more pass over the file, and the audit's memory: 32 bytes for each pair and 24 for each stored message.

**Test.** `restore_reports_a_message_that_the_checkpoint_lacks`.
