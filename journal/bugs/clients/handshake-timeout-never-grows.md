# A client with a round trip above 700 ms never connected

A model that tested the `clients` area listed it as a lead. Each attempt ended as silent.

**Cause.** TCP, TLS and the `Hello` take three round trips, and the timeout of 2 s grew only after a handshake.

**Fix.** The handshake has its own timeout for each address. It doubles up to 8 s, and after a success is twice what
that took, and at least 2 s.

**Cost.** After a long partition, a client may reconnect a few seconds later.

**Test.** `crates/seqmail-core/src/client/tests/handshakes.rs`.
