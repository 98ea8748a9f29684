# A repeated `link` on NFS failed a published checkpoint

- **Found by** a review of the design, by a model.
- **Symptom.** After a lost reply, `checkpoint --stop` would fail with "File exists" and continue the run. It was not reproduced on NFS.
- **Cause.** Only the launcher's writer [compared the inodes](../launcher/repeated-link-on-nfs.md).
- **Fix.** Both use one function.
- **Tests.** `repeated_link_publishes_only_its_own_checkpoint` in `checkpoint/directory.rs`.
