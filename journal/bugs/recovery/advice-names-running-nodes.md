# `status` advised `declare-lost` for running nodes

- **Found by** a model tester of the area `scale`, once: seven running nodes were named after a power loss of 30 to 100 nodes on six cores.
- **Cause.** A node counted as gone if it had not answered one poll within about a second. A node listens before it reads its journal, so a large journal has the same effect.
- **Fix.** The command is withheld while there is evidence of a process that has not answered: its port has accepted a connection or sent a frame in the last 10 s, or a
  controller member reaches an awaited node. The finding names those addresses and what to check. A listener counts at any address, because nodes may have exchanged them.
  The command for the other machines is withheld too, since one declaration must name them all. The launcher's advice follows the same rule.
- **Rejected.** Making `declare-lost` refuse such a node. A process that hangs on a dead disk cannot be killed, and keeps its port.
- **Cost.** A dashboard gives the advice up to 10 s later for a machine that falls silent. A hung process anywhere withholds it until it is stopped.
- **Tests.** `no_declaration_is_advised_while_an_awaited_node_runs` on real processes, and `no_declaration_is_advised_for_a_node_that_a_controller_member_reaches`.
