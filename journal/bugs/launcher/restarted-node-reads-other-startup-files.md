# A restarted node used another set of startup files

**Found by** a model that tested the operator's tools.

**Symptom.** The script loaded a directory. After one file was removed or moved in, a restarted node computed with other constants under the same code id.

**Cause.** Every saved file counted as read, and any unsaved file that was older than the copy counted as the launcher's cache. `mv` keeps that time.

**Fix.** A saved file that is neither read nor present is a difference. An unsaved file is a cache only if the launcher opened it for writing, or its change time is within the launcher's start.
`launch-metadata.json` in the copy has both, outside the code's id. A copy without it keeps the old rule for unsaved files.

Requiring each process to read *exactly* the saved files was rejected: the launcher often reads raw data to build a cache, and its nodes read only the cache.

**Tests.** `test_removed_and_moved_files_stop_the_nodes` and `test_nodes_read_a_cache_in_place_of_its_source` in `python/tests/test_startup_inputs.py`.
