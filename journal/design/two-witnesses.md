# Two witnesses

Supersedes the witness and the open cost of `commit-evidence.md`, and the rejected removal in `../bugs/recovery/old-disk-undoes-long-outage.md`.

## Problem

A commit needed three particular machines in sequence, and a node's round about 16: its backups, and each shard's standby as the witness. The witness cost
16 messages and 2.3 journal writes a round. Every update also forwarded the floors of the whole cluster, 14,000 for each node and round on 200 nodes.

## Options

Each was first checked in `seqmail-model` (`recovery/`), which runs the production planner.

| Option | Result |
|-|-|
| Ask the witness in parallel with both disks | Rejected. After a power loss without the primary, the witness is ahead of an intact backup, and the shard stops (`WitnessAskedInParallel`). Marking such a position as an intent does not help: a backup that never had the record and one that lost it look the same. |
| The backup asks the witness after its own write | Rejected for the same counterexample with the roles exchanged (`BackupAsksWitness`). It is sound once the backup has heard of the primary's write, but then saves one hop for eight requests a round in place of two. Not built. |
| The witness answers before its fsync | Rejected on paper: a power loss and one corrupt last write would lose a commit |
| One witness for all of a node's shards | Not possible with today's ring, whose backups are in every other rack. Reserving a rack for it would put a lost rack's shards on half or two thirds as many machines. |
| Always ask two witnesses | Simplest, and costs half as many requests again. It is what the chosen rule does while a witness is late. |
| **Ask the first of two, and the second while the first is late** | Chosen. A confirmation needs both (`ConfirmationWithOneWitness` loses a commit). |

The witnesses are the primary's first ring successors outside both replicas' racks. With three or more racks a node's shards prefer two nodes, and on eight
unlabeled machines three. The two witnesses of a shard may share a rack, because its loss leaves both replicas. So three racks suffice, not four.

A slow backup is not hedged here: that is three replicas (`three-replicas.md`). It delays the other shards' request once, and then is not waited for.

## Replacing a witness

The primary used to stop until the table had its floor. Adding a witness is always safe, so the table now names the new one at once and keeps the old one as
*released*, which a confirmation must still hear. The primary reports the floor that it had when it saw the change.

**Wrong guess:** that a shard whose last witness goes can commit without one at once. The model showed a power loss with one machine gone in which both witnesses
are evicted for booting late. The table then had to assume such commits, and the shard waited for an operator. That case still waits for the primary's report.

A failure now changes four times as many shards, and the busiest of 120 nodes sent 1,225 KiB, above its test's 1,000. A delta lists a change of witnesses without the rest of the assignment.

## Floors

**Reverted: data frames carry floors again.** A model that tested real processes declared a replica and both witnesses lost beside an old disk. No running node then knew of three
commits whose messages had been handled, so the shard was confirmed without them, and three later accepted sends were dropped as duplicates (2 of 2 runs).
The model check had missed that. Sending only a section's own position might be enough, and is unchecked. The figures for floors below and in `dense-path-results.md` predate the reversal.

The same tester rolled back a replica and its witness in one of two racks, and lost an accepted send without a declaration. A witness in the replica's labelled rack no longer counts.
Extending that to machines that are adjacent by name stopped shards in about 1 of 100 simulated seeds that must need no operator, because small clusters often have no independent witness. That case is open.

The reasoning that failed:

A witness has each commit before it has an effect, and the model passes without any floor in a frame. Four uses remain:

| Floors | Why |
|-|-|
| To the shard's backup and standby, with their next frame | After a wrong declaration, a returning backup must know that its records had committed, or it drops them with a warning |
| With probes, which start every copy | Commits of earlier releases have no witness. The model loses one without this. No marker of the release is needed, because a new pair's floor covers them before the shard has any output. |
| Of commits without a witness, as before | Two machines |
| From the witnesses, in a takeover between restarted replicas | The standby was the witness, and so showed two old disks |

Any recipient used to contradict an old disk whose peer was declared lost. Now only the witnesses are sure to, so a declaration no longer excuses an absent one.

## Gains

For each node and round. The real runs shared 32 cores with a load of 50 to 150, so they show counts and no times.

| | Before | This change alone | With the new schedule |
|-|-|-|-|
| Bytes of floors, `random` on 8 nodes | 940 | 49 | 57-62 |
| Bytes of floors, `lock-step` on 16 nodes under replayed noise | 3,717-4,208 | | 56-63 |
| Journal writes, `random` on 8 nodes, one run each | 5.8 | 5.4 | |
| Journal writes, `lock-step` on those 16 nodes | 6.0-6.6 | | 3.8-4.9, of which 2.1-2.8 as a witness |
| Simulator, 8 nodes in 4 racks: journal writes; of a witness; requests | | | 2.05-2.2; 1.0-1.1; 2.0-2.7 |

In the simulator, a witness that stops for 100 ms of every 200 leaves a shard at least 90% of its calls, and one that loses power delays none by 100 ms.

**Not reached on a noisy host:** a round there takes 5 to 9 requests, probably because late backups split it and most requests are hedged. Waiting four typical replication times instead
of two gave 6.4-6.5 requests against 6.6-6.9, and no clear change of the rate, so it was not kept. Allowing only one unanswered request for each witness has not been tried.
