# An earlier disk lets a superseded process serve its old state (open)

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** As in [the case of a declaration](bug-declaration-skips-survey.md), with a peer that boots from a disk that had been replaced.
- **Cause.** A node announces its addresses only if its own table does not list it, while its peer goes by the peer's table.
- **Fix.** Not tried yet. Announcing them until the admission would put the whole list into each handshake of a cold start.
- **Test.** None of its own.
