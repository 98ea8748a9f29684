# The lab's model in Python on one host

`python/benchmarks/lab_launch.py` runs 300,000 actors and 7.5 million random edges through a default `launch`: three nodes, 200-byte votes, a reduction and a recorder of every actor.
It kills a node, writes a checkpoint, stops and resumes the launch, and compares the export with a serial computation.
Before `c514b0b9` it did not finish step 0. `../bugs/overload/votes-beyond-the-window-are-parked.md` and `scans-starve-a-large-node.md` have the two causes.

## Results

`--steps 18` at `820fc4a2`, in seconds, on 12 cores of an AMD EPYC whose other cores ran the comparisons below. All six runs matched.

| Phase | 300,000 actors | 30,000 actors, on 8 cores |
|-|-|-|
| Building and placing the graph | 5.5, 3.5, 3.3 | 0.9, 0.7, 0.7 |
| Start | 41, 40, 37 | 3.8, 3.7, 3.5 |
| First step | 14, 13, 11 | 0.9, 1.3, 0.4 |
| Each of the next three | 9.6, 10.7, 9.5 | 0.67, 0.57, 0.73 |
| From the kill until a new step has ended, which is two to three steps | 47, 64, 51 | 4.7, 4.9, 4.1 |
| Checkpoint beside the steps | 2.1, 1.6, 2.0 | 0.3, 0.3, 0.3 |
| Stop, with its checkpoint | 2.8, 3.4, 3.6 | 0.6, 0.6, 0.4 |
| Restore | 12, 10, 10 | 1.8, 1.6, 1.6 |
| From then until a new step has ended | 38, 35, 47 | 2.9, 2.9, 2.2 |
| Finish, audit and export | 78, 77, 78 | 8.4, 8.4, 8.4 |
| The nodes' peak memory, in GB | 15.9, 15.0, 14.5 | |

**Ten times the actors take about fifteen times as long for a step.** In a profile on a busy host, turns were 42% of a node's CPU time, and its I/O thread 56%. That thread holds the node's lock for most
of its work, so the two hardly overlap, and a node uses about one core. Its profile is flat: no item has over 7%. Cache misses are the likely cause of the growth, which was not measured.
The start is mostly the check of each actor's first save, and the export renders each actor in Python, in 0.2 ms. Both grow in proportion.

## Parking at 120,000 actors

Three nodes on 8 cores, 25 voters and 8-byte votes, over steps 2 to 10. The first two rows have a 4 GiB receive window and a 256 MiB `lane_queue_bytes`.
The rows alternated three times. Each figure is the seconds for a step, and the nodes' CPU seconds for it.

| Settings | `f4090043` | `820fc4a2` |
|-|-|-|
| `park_delay = "600s"` | 1.77 (5.4), 1.96 (6.0), 1.82 (5.6) | 1.92 (5.8), 1.96 (6.1), 1.67 (5.1) |
| The default `park_delay` | 1.94 (6.0), 2.11 (6.5), 1.90 (5.8) | 1.80 (5.6), 1.87 (5.7), 1.76 (5.5) |
| All defaults | 2.12 (6.2), 2.21 (6.4), 2.22 (6.5) | 1.80 (5.5), 1.98 (6.0), 1.85 (5.7) |
| The second over the first; the target is 1.2 | 1.10, 1.08, 1.04 | 0.94, 0.95, 1.05 |
| The third over the first | 1.20, 1.13, 1.22 | 0.94, 1.01, 1.11 |

So the earlier 1.36 and 1.66 did not repeat on a quiet host, even before this change.

## When parking a vote helps

Parking lets the sender forget a message. That helps if the sender needs the room, or if the recipient will not run for long. It never saves the recipient's memory.
So a vote of the next few steps is parked only for a sender that a larger window does not unblock, or for an actor whose steps and votes have both stopped.

| Option for a step that exceeds the window | Outcome |
|-|-|
| Larger default limits | Not tried. They move the threshold, and weaken the backpressure on ordinary messages. |
| Extend lanes by at most `shard_inbox_bytes` | No vote was parked in steady steps. After a kill, the nodes parked again, and ran about 1,000 turns a second. |
| Also by twice the votes present, and drop the acknowledgement requests that an extension answers | Kept. After a kill a node still parks up to 35 MB for a few seconds, and 380 MB in one earlier run. These two changes were not measured apart. |
| Size the extension by the mean cost of a lane's deliveries | Rejected by reading: large ordinary messages would raise it without a bound. A sample of 256 actors gives the votes' own cost. |

The sample can miss one actor with very many voters in a large shard. Its votes are then parked as before.
