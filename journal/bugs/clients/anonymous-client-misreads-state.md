# An anonymous Rust client read a state as its edited type

- **Found by** a tester of launches and upgrades, a model.
- **Symptom.** A monitor that was built after two fields were exchanged read them exchanged, without an error.
- **Cause.** Only a handshake compared formats, and an anonymous client has none to offer.
- **Fix.** Each typed read compares its type's schema with the node's, by the handshake's rule.
- **Cost.** One trace of the type for each thread, and one comparison for each read.
- **Test.** `anonymous_client_does_not_misread_a_state`.
