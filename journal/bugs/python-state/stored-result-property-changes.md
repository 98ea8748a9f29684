# A stored result of a cached function drew other numbers for its property after a load

- **Found by** a model that tested the area `settings`.
- **Symptom.** Actors kept `build_network(1)` and read its random `cached_property` in a later turn. After a resumption between those turns, each got other weights.
- **Cause.** [The instance's stream](lazy-weights-change-in-failover.md) was found by its `id`, so a loaded copy drew from the actor's stream.
- **Fix.** A save wraps the instance's reduction with its key, and a load registers the copy. Input digests and comparisons of states do not see the key.
- **Cost.** One more call and lookup for each saved instance, and the call's arguments in the state.
- **Limit.** A copy that a message or `copy.deepcopy` makes still draws from its actor's stream, with or without a failover.
- **Test.** `test_property_of_a_stored_result_keeps_its_numbers_through_restarts`.
