# One definition of what a placement survives

`status` computed its `survives` line from the table, while the verdict, `wait_until_redundant` and the planner each had a rule of their own. So the call returned
[too early](../bugs/recovery/redundant-before-racks-are-separated.md), and a move could end a tolerance that the line had just shown.

All now use `GroupTolerance`: the failures that one shard's replicas, or the controller's members, survive.

| Question | Options | Choice |
|-|-|-|
| What must the call wait for? | Every rack survived, which two racks never reach. What was survived before the fault, which needs a memory and is wrong after a permanent loss. The planned placement. | The planned placement, from the planner's own functions. The call cannot wait for something that no plan reaches. |
| What does the line list? | Whatever holds at that moment, or only what the planner keeps | Only what it keeps: at most a fifth by name, and only on five or more machines, no adjacent machines where labels separate the copies, and a rack with ignored labels only if it fits in that fifth. The rest was a coincidence that any move could end. |
| A new primary lies between the two replicas by name, within a fifth of both | Move anyway, never move, or move in two steps | Two steps: a distant node first replaces one replica. It costs one more fill and pause for such shards. |
| Every distant backup is slow | A near, fast one, as before, or a slow one | A slow one. Standbys and witnesses still prefer speed: a near witness costs only [a wait](../bugs/recovery/adjacent-witness-trusted.md). |
| A slow controller member | Replace it, or keep it if that would lower the tolerance | Keep it |

A drain may lower the tolerance if no other step exists, since the user has asked for it. A failover still promotes the warm standby whatever its rack, because commits wait for it, and the repair follows at once.

With two racks of three or more machines each, a fault can move the controller's majority to the other rack. The call then returns, and `survives` names that one.

`no_move_for_speed_or_to_a_new_home_lowers_the_tolerance` checks every table of 40 random clusters.
