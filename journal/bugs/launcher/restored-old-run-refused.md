# A killed run of an earlier release was refused after a restore

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** A run with `--data-dir=run/data` was archived and unpacked. It failed with "is a copy according to its file times".
- **Cause.** The [check of file times](old-run-copy-deletes-journals.md) ignored that the journals were a copy too.
- **Fix.** Journals anywhere below the run directory belong to it. Others are exempt if their directory is newer than the cluster.
- **Cost.** The second exemption needs a file system with creation times.
- **Test.** `test_earlier_release_resumes_after_a_restore_with_its_journals`.
