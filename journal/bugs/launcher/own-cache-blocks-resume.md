# An unchanged script that had built a cache could not resume

**Found by** a model that fixed the startup files.

**Symptom.** With `if not exists(cache): build()` at startup, the same command was refused after SIGTERM, and so was each `--from`, until `--keep-code`.

**Cause.** The first launcher's code has the cache's sources, and the second one's has the cache.

**Fix.** A launch keeps the run's code by itself if only startup files differ, one is new, and the first launcher has recorded the digest of each file that this one has read (`startup_caches.rs`).
The nodes still stop if they miss a file of that code. A cache that the script has renamed into place has no record, and still needs the flag.

**A regression,** found by a model that tested the fix. A deleted optional file passed for a source of the cache, so the run kept its content without a flag. A file that this launcher has failed to open is now a change. The nodes already noticed a test or a listing.

**Test.** `test_script_that_reads_its_own_cache_resumes_and_is_continued` in `python/tests/test_startup_inputs.py`.
