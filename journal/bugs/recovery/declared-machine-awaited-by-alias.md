# A declared machine was awaited under another spelling of its address

- **Found by** a model that tested the area `survey`.
- **Symptom.** The operator's cluster file had host names, and the nodes had IP addresses. After `declare-lost b`, the cluster waited for b.
- **Cause.** [The survey of the operator's file](declaration-skips-survey.md) compares addresses as text.
- **Fix.** The client resolves each silent address, and sends the table's spelling if it is a declared member's.
- **Limit.** An address that the operator unlists after a pending declaration is still awaited. `status` names it, and declaring it ends the wait.
- **Test.** `declaration_covers_another_spelling_of_the_address` in `crates/seqmail/tests/recovery.rs`.
