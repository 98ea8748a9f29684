# A survey waited for the previous address of a running node

**Found by** a model that tested recovery, on real processes.

**Symptom.** After the documented change of an address, a cluster in two racks never elected a leader. Beside a lost machine, no cluster did. `status` named nothing, and `declare-lost` was refused because that node answered.

**Cause.** The survey listed each member's address from the stored table, and credited an answer only to the address that it came from. The table learns a new address from an admission, which needs the election.

**Fix.** A member is settled when its node id answers, from any address. An address in a cluster file must still answer, because a machine that joined later may be there.
If it is a running member's previous address, `status` names it, and `declare-lost` accepts it.

**Tests.** `majority_rack_restarts_beside_a_node_at_a_new_address`, `empty_disk_joins_beside_a_node_at_a_new_address`, `previous_address_of_a_running_node_can_be_declared_lost`, and the model `node_answers_a_survey_from_a_new_address`.
