# `place_graph` timed out at a round trip above a second

- **Found by** a model that tested the area `caches`.
- **Symptom.** A client of a healthy cluster got "no node that is up has answered".
- **Cause.** Each poll of the nodes gave them one second.
- **Fix.** A poll that no node answers gives the next one a second more, up to four. One silent machine does not slow the polls.
- **Test.** `crates/seqmail/tests/distant_client.rs`.
