# An earlier disk let a superseded process serve its old state

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** As in [the case of a declaration](declaration-skips-survey.md), with a peer that boots from a disk that had been replaced.
- **Cause.** A node announced its addresses only if its own table did not list it, while its peer goes by the peer's table.
- **Fix.** Every process announces them until its admission, and every replacement needs a survey.
- **Cost.** Each handshake of a restarted node carries the cluster file's addresses, as those of a new node already did.
- **Test.** `declared_member_does_not_elect_itself_when_its_peer_starts_on_an_earlier_disk`.
