# A global list in a state became a copy in a failover

- **Found by** a model that listed the promises, among the documented exceptions.
- **Symptom.** `self.rates is RATES` was false after a load.
- **Cause.** `pickle` calls no reducer for built-in containers.
- **Fix.** A container of a variable or a class attribute gets a persistent id with its path and its content. A load takes the global if its items are the same.
- **Rejected.** A path for every nested container: resolving one in a table of 100,000 rows takes the table's size, for each actor.
- **Cost.** A hash lookup for each saved container, and a Python call for each global one.
- **Tests.** `test_global_list_stays_the_same_object`, `test_edited_global_list_yields_to_the_saved_one`.
