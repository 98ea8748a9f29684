# Beside a `dist-info` directory, the user's modules were not part of the code

**Found by** a model that tested the operator's tools.

**Symptom.** After `pip install --target .`, an edit of `helper.py` reached a restarted node.

**Cause.** One `dist-info` entry made its whole directory a library's.

**Fix.** Outside `site-packages`, a module is installed only if a `RECORD` lists it or its package. The check of globals uses the same test.

**Test.** `test_module_beside_an_installed_library_is_kept` in `python/tests/test_startup_files.py`.
