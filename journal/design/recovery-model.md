# An exhaustive model of the recovery rules

## Problem

The rules in `commit-evidence.md` were argued on paper and tested with random faults. Several of them matter only
when three or four events fall within one round trip, which random schedules almost never draw.

## Design

| Choice | Reason |
|-|-|
| The production planner and admission check run on real tables | They hold most of the rules. Takeover, commit, fencing and floors are restated, because that code needs links and a journal. |
| One nonempty record in each of two shards | The second depends on the first. One flag for each copy then says whether a history has it. |
| A node has each table at once, unless it is delayed | Every node at any version would multiply the states by the history's length for each node. That was not tried. |
| Liveness is an invariant: no state lacks both a running shard and an enabled recovery action | Faults are bounded and versions only rise, so every fair run ends in such a state |
| Models with five nodes or many faults start from a scripted prefix | Without one, two shards and two absent nodes did not finish in 10 minutes |
| Versions are renumbered after each action | A power loss on four nodes fell from 292,973 states to 22,427, and two shards from 216,782 to 92,872 |

`cargo test -p seqmail-model recovery::` visits about 2 million states in 15 s on two threads. These passed once, and are
too slow for every run. All have four nodes.

| Model | States |
|-|-|
| A power loss, and the primary's disk fails | 3.0 million |
| Both replicas crash, the primary is delayed, and the backup's disk fails | 7.9 million |
| Two shards, the recipient's primary crashes, the sender's is delayed, and its backup's disk fails | 30.2 million |
| Two shards on one pair of nodes, both with clients | 1.7 million |
| Two shards, a power loss, and one machine gone | 1.6 million |

## What it found

Both faults were first suspected while the rules were being restated. The model then produced each, and keeps it as a `Defect`.

| Fault | Fix |
|-|-|
| A fork raised the floor to the end of the confirmed copy, which may never have committed. If that disk failed before the next pair was recorded, the intact replica counted as stale for good. | The table keeps the confirmed position apart from the floor |
| An evicted node heard the continued shard's floor before it had the table, and only then got the message of the lost commit. It dropped that lower floor, so its dependent record passed the admission check. The old primary could likewise send the later floor in place of its own. | A first-hand floor of an earlier epoch is kept whenever it arrives, and a primary sends its own last commit |

With the first release's four differences turned on, it finds a lost client result, a lost dependency, and the deletion of
the last intact copy.

## Rules that are needed

Each of the 18 `Defect`s gives a counterexample by itself. These conditions of the planner were also removed, one at a time:

| Removed | Result |
|-|-|
| A restarted backup starts an epoch | 6 tests fail |
| A new waiting replica starts a new query | 2 fail |
| A fork waits for other shards' takeovers | 1 fails |
| Evidence needs a replica of every shard, or a shard without one blocks the fork | None fails. Each covers the other unless a machine is declared lost. |
| A restarted witness is replaced | None fails. It guards against a second disk fault, after the witness's own. |
| A returning peer starts an epoch | None fails. It voids late shard reports, and here a report changes the table at once. |

## Not covered

The `generations` and `election` models cover declarations, generations and the controller's own disks. This one omits them, and rebalancing, several nodes on one machine, standbys' copies, fragments and
link resets. Only the sender's first message stays in flight. Every other request is one action
with its response.
