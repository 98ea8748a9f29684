# A global's cached numbers depended on the order of lazy imports

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A random `cached_property` had another value after a failover.
- **Cause.** The seed came from the instance's first path, and the modules of one import were scanned alphabetically, so a module that only imports it could come first.
- **Fix.** Later imports are scanned in the order in which they ended.
- **Cost.** None.
- **Test.** `test_numbers_do_not_depend_on_the_order_of_imports`.
