> Partly superseded by [parallel-checkpoints](parallel-checkpoints.md), [bugs/checkpoints/restore-skips-audit](../bugs/checkpoints/restore-skips-audit.md) and [bugs/checkpoints/restore-copies-shared-votes](../bugs/checkpoints/restore-copies-shared-votes.md).

# Checkpoints

## Problem

A scheduler ends an allocation, and the next one has other hosts, another number of them and empty disks.
The journals cannot simply be copied: each holds three replicas, a Raft log and node ids, and the shard
count is fixed. Reading every actor is not enough either. Each shard commits on its own, so a message can
leave a sender that has been read and be missing from a receiver that was read earlier, or the reverse.

## What consistent means

A cut is one committed position of each shard. A shard depends on another in only two ways:

1. It records the receipt, the parking or the close of a message that the other has sent.
2. It drops a message from its outbox because the other has acknowledged it.

A cut is consistent if the cause of every such effect in it is also in it. Then each accepted message is
handled, parked or in an outbox, and nothing is handled that was not sent. That is the state in which a
cluster restarts after a total power loss, so the existing recovery is correct for it.

## Options

Only the last was built. The others were rejected on the argument, and have no numbers.

| Option | Why not |
|-|-|
| Stop input and wait until the cluster drains | It never does: steps and timers keep going, and a suspended actor keeps its messages. |
| Stop turns everywhere, then read | Not enough. A receiver parks a message after it was read, and acknowledges; the sender drops it and is read later. The message is in neither. It also stalls the run for the whole transfer. |
| Chandy-Lamport markers on the lanes | A marker for each of 200 × 1,600 lanes, most of them closed, and lanes rewind and reopen. Channel state is not needed anyway, since the outbox has it. |
| A cut number in each frame, and a snapshot on first sight (Lai-Yang) | No stall at all, but it changes the data path, and a failover would have to preserve it. |
| **Snapshot, and withhold output until all have one** | Chosen. All output already passes one gate, `release_committed`, so it is one `min` there. |

## The cut

1. The client sends `Take` to every primary. The primary seals its record, copies its image, and from then
   on releases no send, acknowledgement or response of a later record. Turns continue.
2. Once all have answered, at time T, the client sends `Confirm`. A primary that still has that hold ends
   it, and answers after a new commit.
3. Once all have confirmed, the client reads the copies. Any other outcome starts a new cut.

**Claim: a confirmed cut is consistent.** Let shard B's snapshot have an effect of some output of shard A.
That output was released before B's snapshot, and so before T. Who released it?

- An earlier primary of A. Only committed records are released, and a takeover keeps all of them, so the
  record is in A's snapshot.
- The primary that took the snapshot. Its hold lasted from the snapshot until after T, so the record is
  no later than the snapshot.
- A later primary. It could release only after it had sealed the old epoch, and then the old primary
  could not have made the commit that `Confirmed` waits for, which began after T. This is the argument of
  linearizable reads.

The same commit makes the snapshot's own records committed. No clock is involved: a hold expires after 5 s,
but then it cannot be confirmed.

| Case | Outcome |
|-|-|
| A primary dies or moves before it confirms | The hold is gone, and the cut is repeated. |
| It moves later | The copy belongs to the connection, and is still read. |
| It dies later | The connection fails. The partial file is removed, and the cut is repeated. |
| The client dies | Holds end with the connection, or after 5 s. Copies are freed after 30 s of silence. |
| A handler is suspended or never returns | Its turn is in no record, and its messages are parked or in outboxes. |
| A graph is placed meanwhile | `Taken` carries the table version, and the manifest uses a table at least that new. |
| A pair is being reclaimed | A close is an output like any other. |

The copy shares states and chunks with the image, so taking it costs the pair counters only. With 1,500
actors a node, connecting and taking the cut took 71 to 96 ms. With 50,000 a node on saturated cores it took
1.2 to 1.9 s.

## Stopping

With a volatile hold alone, a failover after the cut would start a primary that knows nothing of it, and
would accept sends that the next cluster lacks. So the pause is in the table, which every later primary
has. `RunState` changes by compare-and-swap only:

`Running` → `Paused`, renewed every 2 s → the cut → the file is published → `Stopped`

A paused node starts no turn, discards those that finish, and ends the clients' sessions. `Take` requires
the paused table, so each snapshot is after its shard's last turn, accepted send and acknowledgement.
Sessions must end, and not only sends: parking gives a client's messages their numbers, and a number
given after the cut could differ in the next cluster.

The controller's leader ends a pause that has not been renewed for 10 s. That raises the generation, so
`Stopped` can follow only an uninterrupted pause. If it has lapsed, the published file is still a consistent
checkpoint, and the client writes another. A cluster is therefore never stopped without a file.

## Restoring

The records name actors, not shards, so the client routes them by the new map. The new cluster is created in
the phase `Restoring`, in which primaries have no `ShardHost` and only import, through ordinary commits. The
change to `Running` raises every epoch, so each shard starts as after a failover. No new code loads
mailboxes, timers or outboxes.

- **Repeats.** A shard's records are numbered in file order, and its image shows how many it has. So no
  progress is stored, and a batch, a failover or the whole command can repeat.
- **Closes** carry a table version, as a fence against old primaries. In a new cluster, whose versions start
  at 1, that would block the lane for good. They are imported with version 0: no primary of the new cluster
  can have a message of a closed pair.
- **Parked messages** go into one chunk for each recipient, because `restart_pair` assumes that.
- **Graphs.** The edges are not stored, and the live pairs omit idle ones, so there is nothing reliable to
  partition again. Keys are ordered by their old shard and cut into equal ranges. The locality that this
  loses was not measured.
- **Timers** are not shifted by the time between the allocations. That would spare periodic timers their
  catching up, but would delay a timer that is set for an absolute time, and a restart does not shift them.

The restore does not run the audit. A run that has lost one message should still be recoverable.
The counters are restored as they are, so the loss still fails every later audit, including the one that ends a launch.

## Testing

`simulate --checkpoints` takes checkpoints throughout the random faults, audits each, stops the cluster, and
restores it on another set of machines under new faults. The history checker carries on across the move. The
checkpoint client crashes at random. Seeds 0 to 11,999 passed, with 277,000 checkpoints. After the
change below, so did seeds 12,000 to 21,999, with 152,000.

No seed found a bug in the design, which made the test itself suspect. Of the first four planted bugs, it
caught three within 11 seeds, and was stopped after several minutes without catching
`checkpoint-lost-hold-confirmed`. The client's own timeout was hiding it: the client gave up on a cut just
when the hold expired. The simulated client is now also suspended between two requests, with its clock
stopped, which catches that bug. All eight planted bugs are caught within 54 seeds.

## Limits

- One process reads and writes everything, at 0.6 GB/s for states of 1 MB. 300,000 of those would take
  over eight minutes. Each node could write its own shards to shared storage, but would need a
  path that all hosts see and a writer outside its event loop.
- The first runs at 300,000 actors took 11 and 19 s, and later ones 3 to 6 s. The code was the same, and the
  machine's load average had fallen from about 60 to 33.
