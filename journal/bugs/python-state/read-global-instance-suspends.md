# Reading a library's object in a global instance suspended its actor

- **Found by** a model that tested scientific Python code (`science`).
- **Symptom.** With `self.environment = TERRAIN`, a call of the interpolator in it gave "which a handler has changed".
- **Cause.** Saves and loads compared the global with its saved value including lazy caches, which the watch of the globals omits.
- **Fix.** Both use the watch's rule for caches (`is_cache_attribute`).
- **Cost.** A load takes an edited global for the saved one if they differ only in a library's private attribute that is empty in one of them.
- **Test.** `test_library_globals.py`.
