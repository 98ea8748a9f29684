# `declare-lost` refused one node of a machine, and commands gave up after one poll

**Found by** a model tester, as two leads.

**Symptoms.** A lost disk could not be declared while another node of its machine answered. `drain` and `declare-lost` failed if no node answered
their first poll of a second, whatever `--timeout` was.

**Cause.** A declaration always named a whole machine, and the commands took their table from a single `get_status`.

**Fix.** An address or id declares only its node if others of that machine answer. The first poll repeats until `--timeout` while a node may be slow.

**Test.** `one_node_of_a_running_machine_can_be_declared_lost`. No test shows the repeated poll.
