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
| `simulate --three-copies`, seeds 2,400 to 6,400, after the changes below | All passed, with 65,000 faults. The planted commit on two copies fails the first seed. |

The first 2,400 seeds failed four times:

| Seeds | Cause | Change |
|-|-|-|
| 1 | **A bug of both modes.** A client's messages named the epoch in which they were streamed. If a generation began before the table recorded that epoch, its fork excluded it, and the client failed with `MessageDiverged` although the records committed. | The response names the commit's position, whose epoch is always recorded |
| 1 | While a node was slow, a standby on a backup's machine never replaced that backup, because the move counted as optional | That move is not optional |
| 2 | A member that was cut off kept naming a lost voter, and the simulated operator declared it without end | It skips a recorded loss while there is a leader |

The first regression test for the client passed without its fix, because an idle simulated client acknowledges at once. Two more bugs were found only after the option had landed:

- `launch` counted hosts instead of machines, and so refused every local launch, also with two copies. The new test used `--hosts`, and the existing ones had not been run.
- `wait_until_redundant` returned on four of six machines, whose two replacements did not listen yet. Two more wipes then took the controller's majority. It now waits until two losses are survived.

## Cost

`bench --nodes 8 --copies N` on eight reserved cores of one machine, alternately, for 4 to 6 s a run. Builds shared the disk. All runs verified.

| Profile | Journal | Steps a second, two copies | Three | M votes per CPU-second, two | Three |
|-|-|-|-|-|-|
| `lock-step`, 12,000 actors | tmpfs | 42.1, 40.5, 41.1 | 41.2, 39.8, 44.6 | 2.15, 2.09, 2.02 | 2.08, 2.02, 1.96 |
| The same | Disk | 18.3, 44.6, 36.5, 24.5 | 4.1, 41.4, 33.1, 29.5 | 1.81, 2.27, 2.22, 2.12 | 0.77, 2.12, 2.05, 2.17 |
| `lock-step`, 400 actors | tmpfs | 249, 481, 497 | 593, 541, 568 | 0.66, 0.91, 0.92 | 0.99, 0.94, 0.99 |
| The same | Disk | 217, 192 | 271, 247 | 0.70, 0.68 | 0.89, 0.83 |
| `random`, 12,000 actors | tmpfs | | | 1.85, 1.91, 1.95 | 1.63, 1.56, 1.58 |

The first pair on disk and the 249 are outliers, probably from the host's other load. That was not confirmed.

| Bytes a vote, two copies and three | Network | Disk |
|-|-|-|
| `lock-step` | 81, 106 | 53, 79 |
| `random` | 104, 145 | 88, 134 |

Large steps keep their rate within the noise, at about 3% more CPU. Small steps, which mostly wait for commits, are 12 to 29% faster without the witness's round trip and fsync.
`random` handles 12 to 19% fewer votes per CPU-second, and its median delay rises from 20 to about 24 ms.

Two copies stay the default: they need two machines, write a third less, and recover from a power loss with one machine gone by themselves.
Not measured: separate machines, where a commit waits for the slower of two backups and nothing hedges that, and the stall after two failures with large states.
