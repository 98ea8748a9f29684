# A finished turn stays unrecorded while the actor's next turn runs (open)

- **Found by** a model that tested the data path.
- **Symptom.** Reads saw a short turn without sends only after the 10 s turn that followed it, and not after 200 ms. Nothing is lost.
- **Cause.** A running turn owns the actor's object, so nothing can save it, and a turn's length is not known in advance.
- **Not fixed.** A save after every turn would cost one for each message instead of one for about 25. Saving at once only on an idle node
  would hide the symptom in tests and keep it under load. Abandoning the long turn, as a batch is, would run two turns of an ordinary actor at once.
- **Test.** The expected failure `read_sees_a_finished_turn_while_the_next_one_hangs` in `seqmail/tests/resource_bounds.rs`.
