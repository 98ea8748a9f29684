# A Rust send to an impossible client name was accepted

Found by a model that reviewed the fix for `emit`. A send to `ActorId::for_client("")`, or to a name of more than 255 bytes, was
accepted, although no client can connect under that name.

**Cause.** `emit`, `connect` and Python's `Address.for_client` checked the name. The Rust constructor of the address did not, and a
send sees only the name's hash.

**Fix.** `ActorId::for_client` panics on such a name, as `emit` does. That covers `App::register_output` too. A node hashes a name
from the network without the check, so a malformed request cannot end it.

**Test.** `only_valid_client_names_have_an_address` in `crates/seqmail/tests/client.rs`.
