# Three copies

## Problem

Two of 12 machines were lost with their disks at once, under load, and 1 of 96 shards stopped for good. At 200 machines, 8% of all pairs hold both copies of a shard.
[three-replicas](three-replicas.md) had rejected a third replica for its stalls, but it committed on any two of three, and so survived no second disk either.

## Options

The alternatives were rejected on paper.

| Question | Chosen | Alternative | Why not |
|-|-|-|-|
| The third copy | A second backup, and the standby stays | The standby becomes synchronous | It saves a copy in memory. But every single failure would then stall for a full copy, and a planned move needs a node to fill anyway. With the standby, both modes share the primary, the takeover and the planner. |
| While a copy is rebuilt | The shard waits, as on two copies | Commit on two meanwhile | An eviction for a mere pause would leave commits on two disks, so two lost disks would lose them. It would also need witnesses again. |
| Witnesses | None | Keep them | Two restarted replicas could then continue without the third, at the price of the second round trip |
| Two restarted replicas, the third away | They wait, unless one has kept running | Continue, assuming one old disk at most | That would keep the default's unattended recovery from a power loss with one machine gone. But a damaged last write looks like an old disk, and the option exists for two faults. |
| Least size | Five machines | Three | A table commits on a majority. Two of three voters can be all that have it, and two of four leave no majority. |
| A voter that is down | Stays until it is replaced or lost | Leaves, as on two copies | One pause on five machines would leave four voters, and two lost disks would then end the run with all of its data intact |

`ReplicaSet` has both rules for either size: a commit needs all replicas, and a takeover needs all of them or one that has kept running. A probe's reply now says
whether its sender has. The controller's quorum has one more clause: without a confirmed majority, it needs every voter that is not lost.

## Checks

| Check | Result |
|-|-|
| Election model, five voters, two old or lost disks | Safe in 740,000 states. The rule for one fault gives two tables one version after 764. |
| Handover model, each pair of five nodes destroyed during a move | Safe, and the shard commits again. A commit on two copies is lost. |
| Handover model, two old disks while the third is away | Safe. With moves and all evictions it has 1.46 million states, and passed once. The test leaves those out. |

The first 2,400 seeds failed four times:

| Seeds | Cause | Change |
|-|-|-|
| 1 | **A bug of both modes.** A client's messages named the epoch in which they were streamed. If a generation began before the table recorded that epoch, its fork excluded it, and the client failed with `MessageDiverged` although the records committed. | The response names the commit's position, whose epoch is always recorded |
| 1 | While a node was slow, a standby on a backup's machine never replaced that backup, because the move counted as optional | That move is not optional |
| 2 | A member that was cut off kept naming a lost voter, and the simulated operator declared it without end | It skips a recorded loss while there is a leader |
