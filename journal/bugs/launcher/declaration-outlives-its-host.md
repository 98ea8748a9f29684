# `launch --declare-lost` later declared the host's new disk lost

**Found by** a model that tested the fixes for racks and recovery, on real processes.

**Symptom.** A host was rightly declared lost, and rejoined with a new disk. When the cluster later waited for it, the driver declared it lost again, and beside an old disk the run continued without accepted messages.

**Cause.** The flag named a host for as long as its launcher ran, and passed to each new driver.

**Fix.** Each launcher writes a random start id to the run directory before its nodes start. The flag names the id that the host had when the command was given. A driver also drops a host whose node answers.

**Not chosen.** Remembering only in the driver that the host has returned: another launcher that has the flag can take the driver over at any time.

**Test.** `declaration_of_a_launch_ends_when_its_host_returns`.
