# A forked child crashed when it collected an inherited `Run`

**Found by** a model that ran the Python tests: `test_forked_process_replaces_the_inherited_client` had a segmentation fault in the garbage collector.

**Cause.** An earlier test had left a `Run` in a reference cycle. Dropping it in the child joined its clients' threads, which only the parent has. A fork and a collection after each test found that one.

**Fix.** A `Run` keeps a clone that only its own process drops, as a `Client` does.

**Test.** `test_forked_process_drops_an_inherited_run`.
