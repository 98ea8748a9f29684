# A linked `checkpoints` never got a checkpoint

- **Found by** a tester of the area `reports`, which was a model.
- **Symptom.** With `checkpoints`, `snapshots` or `outputs` linked to another file system, each write failed with "Invalid cross-device link".
- **Cause.** A driver links or renames each file from its staging directory, which is how it is fenced.
- **Fix.** It probes those directories and `input-digests` with a link, and gets a staging directory in each that fails. Its successor revokes those
  too. A snapshot on another file system than its checkpoint is a copy.
- **Cost.** Each driver leaves a hidden empty entry there.
- **Tests.** `test_directories_may_link_to_another_file_system`.
