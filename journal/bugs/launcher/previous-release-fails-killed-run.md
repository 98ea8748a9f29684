# The previous release changed a killed run

**Found by** a model that tested pauses.

**Symptom.** Release `0bea083a` joined a killed launch of a later build, wrote about 20 files and ended it as failed. No data was lost.

**Cause.** No record that its launcher reads had a new version.

**Fix.** A launch that runs this build's code writes `code.json` with version 2, which the earlier launcher reads before it changes anything. A new version for every record was rejected: with `--keep-code`, a Rust program's earlier binary reads them.

**Test.** `test_launch_has_a_record_that_earlier_releases_refuse`.
