# A stored function of `random` or `np.random` missed the actor's stream

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** A default argument or a `partial` suspended the actor. Inside a ufunc it drew unsaved numbers.
- **Cause.** References were replaced only in cells, lists and namespaces.
- **Fix.** They are also replaced in tuples, slots and `partial`, and each original bound method forwards to the stream. The two
  built-in methods of `random` cannot, so the memory of the original generators is watched.
- **Cost.** 5 KB more to checksum after each turn.
- **Tests.** `test_turn_settings.py::test_stored_function_draws_from_the_stream_or_is_refused`.
