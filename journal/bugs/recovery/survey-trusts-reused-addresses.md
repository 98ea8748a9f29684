# A survey takes the machines at one former machine's addresses for one

**Found by** a test of the [survey's fix](survey-trusts-old-names.md), on real processes. The tester was a model. It is open, and no fix has been tried.

**Symptom.** Four new machines took the addresses of a drained machine's four nodes. After a total power loss, two old disks and three machines that had been off elected a leader without them,
and accepted 400 sends on the old state. The run stopped when the new machines returned.

**Cause.** `compute_survey_coverage` lets one machine stay silent, and takes from the old table which addresses are one machine.

**To try.** Excuse several addresses only if they also have one host name. That does not separate machines behind one IP address, as in the tester's script. Excusing only one address does,
but a cluster with several nodes on each machine would then wait after a power loss with one machine gone.

**Test.** `machines_at_the_addresses_of_one_former_machine_count_separately` is expected to fail.
