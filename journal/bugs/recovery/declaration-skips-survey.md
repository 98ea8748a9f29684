# A declaration let a cut-off member serve its old state

- **Found by** a tester of the area `admission`, which was a model.
- **Symptom.** Of two machines, a was cut off and declared lost, and d was added. Then b's disk failed, a returned and d was cut off. After `declare-lost b`,
  reads lacked confirmed requests, and [`status` said `healthy`](forked-generations-never-meet.md).
- **Cause.** A running member that was one of two was exempt from the survey of table versions, unless a new disk had announced addresses.
- **Fix.** The exemption is gone, and a declaration carries the addresses of the operator's cluster file.
- **Rejected.** Surveying only the addresses that the member's table lacks. It would spare the cost below, but a third machine that the table
  lists as down or lost can rejoin in the role of d.
- **Failed attempt.** At first the command failed while such an address was silent. That broke an ordinary order: list the replacement, declare the loss,
  start the replacement. The command now returns once the member holds the declaration, and names the addresses.
- **Cost.** With two controller members, a declaration takes effect only once every other listed machine has answered or is declared too.
- **Tests.** `declared_member_does_not_elect_itself_when_its_peer_is_declared`, `declared_member_waits_for_a_machine_that_has_rejoined_without_it` and
  `declaration_to_a_running_member_of_two_waits_for_a_listed_machine`.
