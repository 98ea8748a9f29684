# A witness in a replica's rack was trusted again after machines joined

**Found by** a model tester, on real processes with racks of 2 and 10 machines.

**Symptom.** The small rack, listed as survived, returned on old disks while one other machine was away. The shards waited, as they should.
Two new machines, or a drain in the small rack, then confirmed them without their last accepted sends.

**Cause.** A confirmation distrusted a witness in the replica's rack only while the racks were even enough for the placement to use labels. That was computed
from the members at the time of the confirmation, and `status` had computed it before the fault. A restart without `--rack` had the same effect.

| Option | Verdict |
|-|-|
| Always distrust such a witness | Rejected: with one rack, every power loss with a lost machine would need an operator. |
| Clear `Witnesses::is_complete`, which needs no new field | Rejected: it also blocks the other replica, which that witness can confirm. |
| Record the replicas that their witnesses cannot confirm | Chosen. The confirmation and `status` read the same list. Only a new floor removes an entry. |

**Tests.** `old_disks_of_a_small_rack_are_not_confirmed_after_the_members_change` loses a send in each of its three cases without the fix.
Three in ten seeds of `--racks` now end with such a fault.
