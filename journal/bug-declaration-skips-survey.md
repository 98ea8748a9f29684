# A declaration lets a cut-off member serve its old state (open)

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** Of two machines, a was cut off and declared lost, and d was added. Then b's disk failed, a returned and d was cut off. After `declare-lost b`,
  reads lacked confirmed requests, and `status` said `healthy`.
- **Cause.** A running member that is one of two surveys only the addresses that a new disk announces, and a declaration has none. Why the histories do not
  report their divergence afterwards was not traced.
- **Fix.** Not tried yet. The declaration could carry the addresses of the operator's cluster file.
- **Test.** The expected failure `declared_member_does_not_elect_itself_when_its_peer_is_declared`.
