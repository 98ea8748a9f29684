# An equal `start_model` from a new process suspended every actor

**Found by** a model tester of the area `types`.

**Symptom.** The parameters held a set of strings, and a second run of the same client script failed with "not by an equal message".

**Cause.** The actor compared a checksum of the message, and the order of a pickled set differs between processes.

**Fix.** Python ends a start message with the fingerprint of its value, as the input log computes it, and the actor compares that.

**Cost.** 24 bytes in each start message, and one fingerprint of the parameters for each call.

**Rust.** A start message with a `HashMap` or `HashSet` differed too. A first attempt concluded that serde presents a set like a list. But it passes the collection itself to `collect_seq`,
so its type name is known behind any wrapper. `Client::start_model` now sorts the entries of those two types by their bytes.

**Tests.** `test_equal_start_can_have_another_pickle` in `python/tests/test_simulation.py`, `equal_start_with_a_hash_set_has_no_effect` and `only_the_order_of_hash_tables_is_ignored`.
