# A survey took new machines for retired ones

**Found by** a model that reviewed the survey, by reading. The exhaustive model and the simulator then showed it.

**Symptom.** A rack was retired and replaced by machines in different racks. Two old disks then elected a leader from before that, while the new machines were silent.
A restarted majority rack also did so without the one new machine of another rack.

**Cause.** [The rule for a machine with two addresses](absent-machine-counts-twice.md) only compared counts. A retired member is missing from the cluster file just like a respelled one,
so each excused any silent address that the old table did not know.

**Fix.** The rule applies only if all silent members are on one machine and unlisted, and only one address is unknown. A first version took addresses with one host for one machine, which forwarded ports disprove. Whichever guess is right, only one machine of the cluster file is then silent.
It never applies to the survey of a majority rack, which must hear every machine outside it.

**Rejected.** Comparing resolved addresses misses a changed address, and a host with two networks.

**Cost.** Only where nodes have other addresses than the cluster file: a restart without several nodes, or a majority rack's without one of its machines, waits for `declare-lost`.

**Tests.** The model `new_machines_do_not_pass_for_a_retired_rack`, and the scenario `new_machine_of_another_rack_does_not_pass_for_a_retired_one_of_the_majority_rack`.
