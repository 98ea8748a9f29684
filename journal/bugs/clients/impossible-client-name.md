# An output to the client name "" was accepted

A model that tested the `clients` area listed it as a lead. No client can connect under that name, so nobody could
receive the output.

**Cause.** Only `connect` checked the length of a name.

**Fix.** `Context.emit` and `Address.for_client` raise `ValueError` in Python, and `Context::emit` panics in Rust.
`ActorId::for_client` stays a plain hash, which nodes also apply to received names.

**Test.** `test_name_that_no_client_can_have_is_rejected` in `python/tests/test_client_outcomes.py`.
