> Partly superseded by [bugs/recovery/old-disk-undoes-long-outage](../bugs/recovery/old-disk-undoes-long-outage.md), [conflicting-histories](conflicting-histories.md) and [two-witnesses](two-witnesses.md).

# Evidence that a restarted replica is current

It replaces the design in `stale-disks.md`. Option A proved unsafe, and commits now follow option B (`../bugs/recovery/old-disk-undoes-long-outage.md`).

## Problem

A restarted replica waited 4 s for its peer and for evidence, and then continued. One disk fault, with only
pauses or late boots beside it, then lost accepted messages with a clean `status`:

| Case | Why the evidence failed |
|-|-|
| A flipped bit in the primary's last write, the backup paused for 6 s | Evidence left with the next heartbeat, so nobody had it |
| An old primary and a standby that had been down, the backup paused | Only the backup had it, and was overwritten on its return |
| 40 machines, the old disk's partners boot 20 s late | Silence for 4 s counted as "no evidence exists" |

The simulator missed all three because it healed the cluster before it restored a disk, and booted everything
within 2 s. The earlier entry called these cases two faults. They are one: a pause is no fault.

Waiting for the peer forever is safe and simple, but a total power loss with one machine gone must recover by itself.
So a third party must know of every commit that matters, before it matters.

## Options

| Option | Outcome |
|-|-|
| B: every output waits until a witness on a third machine has synced the position | Built, in 1990a30. One rule, and recovery asks one node. It adds a round trip and an fsync to every hop. |
| A: positions travel with outputs and are journaled with what depends on them; only clients need B | Built and kept. No added wait between actors, but recovery asks every node. |
| Tell the witness in parallel with the backup's write | Rejected on paper. After an ordinary power loss the witness is then often ahead of an intact replica, which looks exactly like a lost last write. |
| Send the witness the whole record in parallel | That is three replicas, at twice the replication bytes (`three-replicas.md`) |
| A with one mark for each disk, not one floor for each shard | Eight times fewer entries, but a restarted disk reuses its entry numbers, so every node would need marks for each run of each peer. Floors compare without any history. |
| A with the dependencies inside each shard's image | They would move with the shard for free, but be journaled once for each replica on a node, not once for each write |

Eight nodes and 12,000 actors on one quiet 32-core machine, three alternating runs. A and B include other
changes since the release, so only their difference is this decision's.

| | Release | A | B |
|-|-|-|-|
| `random`, ns a vote | 429, 429, 463 | 438, 461, 471 | 456, 486, 464 |
| `random`, p50 in ms | 28.7, 29.7, 32.0 | 28.2, 28.9, 29.7 | 29.7, 31.2, 31.5 |
| `lock-step`, steps a second | 53.6, 54.6, 49.9 | 41.8, 46.0, 44.6 | 44.0, 42.4, 44.1 |
| Network and disk bytes a vote | 109.5, 89.6 | 109.7, 89.8 | 109.8, 90.3 |
| One message between quiet nodes, p50 in ms | 0.63, 0.55, 0.64 | 0.93, 0.85, 0.83 | 1.00, 1.09, 1.10 |
| A client's send, p50 in ms | 0.59, 0.66, 0.68 | 1.23, 1.17, 0.97 | 1.10, 1.00, 1.09 |
| Restart of three nodes with 300,000 actors, s | 5.3, 5.3, 5.2 | 1.3, 1.4, 1.2 | 1.3, 1.3, 1.1 |

On one machine, with 0.2 ms fsyncs, B costs about 3% more CPU and 0.2 ms a hop, less than expected. A was kept
because B's cost grows with what this machine lacks: on 200 small machines a round trip has a p99 of 42 ms, a strict
step waits for the slowest machine in every phase, and a 5 ms fsync would double each hop. That was not measured.
A client pays in both: its send takes about 0.45 ms longer.

## What A needed beyond the idea

| Gap | Rule |
|-|-|
| A record can survive on the backup's disk alone, and takeovers keep such tails | A primary forwards the floors that it got first-hand ahead of each update, and all floors when a feed starts. Forwarding everything each time would make every node carry every shard's floor. |
| A paused primary can wake after the confirmation, with outputs that depend on the lost commit | Frames name the version that admitted their sender, and those of a node that is down are dropped |
| An absent node's tail of *another* shard can depend on the lost commit | It checks its floors against the table's forks before it is admitted |
| That node may be the only hope of a second shard | All waiting replicas are confirmed together or not at all |
| A returning node hears a floor of the new epoch before it has the table, which would hide its own | Floors of earlier epochs are kept until the table has been checked |
| A new witness lacks the earlier floors | The primary stops responding, and reports what clients have seen. One table change raises the floor and names the next witness. |

**First plan: drop the absent node from every pair at the confirmation.** That made its tails harmless, but if the
confirmed disk was then wiped, an intact copy was left unused. The check at admission gives the same safety.

**The witness first followed the standby.** Each step of a move then cost another table change, and the busiest of
120 nodes sent 1,053 KiB while a machine returned, above the test's 1,000. It now changes only when it is unfit, or with a new pair.

**A wrong declaration first reused table versions.** With an old disk among the survivors, the declared machine returned
with a *newer* table of a forgotten history, and forks meant nothing to it. A commit that relies on a lost voter now
starts a generation (`controller/generation.rs`). The first version kept "has relied" as a flag of the leadership, and evicted
the returning machine again at each admission, in 5 of 3,000 seeds. It is now a list that the next plan takes.

## Found by the wider schedule

46,400 seeds on the first complete version lost nothing, and failed 12 times:

| Seeds | Cause | Change |
|-|-|-|
| 1 | A confirmation raised the floor to the confirmed position, whose last records were on that disk only. When it was then destroyed, the intact peer counted as stale. The model check found the same. | The position is kept apart from the floor |
| 2 | With two voters, moving a vote within a machine gave that machine two of three, and it was then lost | A joint membership for that case |
| 4 | A Raft checkpoint with 256 KB of unapplied entries counted as live data, and kept an idle journal too long | Its size is capped at the table's |
| 4 | The checker knew no cause for the uncommitted records of a replaced disk whose old copy returned | The checker counts it as a cause |
| 1 | The schedule restored a copy of a disk that it had corrupted, and expected no damage | The flag belongs to the copy |

102,400 further seeds broke no safety property, and failed the progress check three times:

| Seeds | Cause | Change |
|-|-|-|
| 2 | A drain on three machines shrank the controller to two voters, and one of them then stayed away | A draining member that is up stays as the third |
| 1 | Seed 1060519 was still delivering an output burst through a 440-byte client backlog when the 90 s timeout ended | Each consumed message extends the timeout by one round trip and one fsync, up to twice its length. The receipt delay was a wrong guess: with 5 ms the run takes as long. |

The next 102,400 seeds failed that check twice:

| Seeds | Cause | Change |
|-|-|-|
| 1 | Of two machines, one had a new disk. The other dialed the old disk's address for each poll, which displaced the new disk's link before any tick saw it. | The answer to that dial is evidence too |
| 1 | The availability check cut off a machine while two evictions from earlier faults were still being committed, and the controller shrank onto that machine | A removal waits until the remaining voters hold an entry that was appended after it became desired. The latest entry is not enough: they may have acknowledged it just before the cut. The check's first remedy, a wait of one failure timeout, hid the stall and is gone. |

3 of another 102,400 seeds failed, again without a loss:

| Seed | Cause | Change |
|-|-|-|
| 3021700 | Two survivors committed a declaration, told the client, and lost power before the commit index or the table was durable. Their declarations were in memory, and the client's table showed no need to repeat it. | A loss in an unapplied entry counts as declared |
| 3091949 | A member that had missed its removal kept polling former voters. `status` named a destroyed one as awaited in a healthy cluster, and the operator declared it. | A member awaits nobody if the table omits it and its log is behind that table |
| 3017227 | A drained backlog counted as live data until the next estimate, a second later | An idle journal is estimated at once |

Seed 4001902 then broke safety with two disk faults in sequence. The old disk of the second was a copy from the repair of
the first, when its member was the survivor of two. That member elected itself again and reused table versions. A restarted
member now relies on a recorded loss only after a frame from another machine, which shows it any newer table. Alone it could
commit no record anyway. A new generation at each such election was rejected: it would supersede the true history.

The scenario with a hung disk and a restarted leader hung with one timing in ten. The first guess, an entry still in flight from
the creation, was wrong. A member that a poll had confirmed became recovering again whenever it *considered* a campaign with its
shorter log, so it never supported the longer one. It now does so only when it starts one.

The planted bugs `confirmation-without-witness` and `floor-reports-ignored` survived 5,000 seeds and every recovery
scenario, probably because other rules cover most of their cases. Unit tests now catch them.

A real-process test of the old-disk report failed under load. Waiting for the marks to be journaled did not cure it
(1 of 24 runs). The restarted node's first mark could overwrite the old one before a tick returned it; 60 of 60 pass with that fixed.

## Consequences

- A commit that no third machine has heard of can be undone. Nothing that remains depends on it. In seeds with
  old or corrupt disks, the simulator's checker therefore confirms a turn only through clients and reads.
- A silent standby now delays its shards' clients until it is evicted. It delays no actor.
- Two of three machines cannot continue after a restart without the third or an operator, because they are a bare
  majority of the controller.
- Disk marks remain only to tell the operator that a disk was old.
- With no safety left to it, `cold_start` fell from 4 s to 2 s. At 120 nodes that admitted the nodes in six changes,
  because those that had chosen an absent relay need 2.4 s to notice, so large clusters wait that much longer.
- `wait_until_redundant` returned while a restarted third node was still joining a controller that had shrunk to
  two. The next kill then needed an operator, in 7 of 8 runs of a client test. It now waits for that node.

## Open cost

With random edges, a node forwards about one floor for each shard of the cluster to each of its backups on every
tick: an estimated 64 KB, or 0.7% of its traffic, on 200 machines, and more than its votes' own headers on 1,000.
