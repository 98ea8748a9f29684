# Waits and rollbacks that no rule can remove

A model's review listed these as bugs. In each, the running nodes have the same disks and messages in two situations that need opposite decisions.

| Situation | It looks exactly like | So |
|-|-|-|
| Three machines restart, and `c` is lost before the controller has confirmed `a` and `b` | `b` was down, `a` and `c` committed without it, and `a` now has a copy from before that while `c` is slow to boot | The cluster waits for `c`. The model's `MajorityAfterGrace` shows the loss otherwise. |
| The voters are `a` and `b`, `c` returns, and `b` fails before `c` is a voter | `b` is only cut off, and by the same rule has continued with `c`, which has since restarted on an old copy | The cluster waits for `b`. The window is the few Raft commits that promote `c`. |
| A machine is wrongly declared lost, and a survivor's disk is old | A right declaration at the time of the copy | The declaration is trusted. The loss is reported if the machine returns, and prevented if the survivor has found no second machine by then. |
| Every replica of a shard and its witness are restored from one moment | A power loss at that moment | Only a node with a later floor can notice it, and then the shard stops. |

Four machines avoid the first two waits. Each of the last two takes two faults, and only state outside the cluster could reveal it.
