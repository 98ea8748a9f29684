# A rebuilt gzip cache stopped the nodes

**Found by** a model that tested the startup files, as a lead.

**Symptom.** A script wrote `cache.gz` if it was absent. After a purge of that file, the resumed launch rebuilt it, and every node stopped: "differs in startup-files/cache.gz".

**Cause.** A gzip header has the time of writing, so equal content had another digest.

**Fix.** The metadata's digest omits that time. Accepting every cache that a later launcher rebuilds was rejected: one with unseeded random weights would change the run silently.
Another format with a timestamp is still refused, and needs `host_inputs`.

**Test.** `test_run_resumes_with_rebuilt_products_and_caches` in `python/tests/test_startup_inputs.py`.
