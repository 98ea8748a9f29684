> Partly superseded by [driver-fencing](driver-fencing.md) and [hook-replay](hook-replay.md).

# The launcher

## Problem

A run needed `init`, a copied key, `node` on every machine, `create` once, and a client that supplies input
and decides when to stop. Under a scheduler there is one command, the same on every machine, and nobody is
watching. Two things made it hard: the machine that feeds the run can die like any other, and a command that
creates a cluster by itself can also create an empty one over a lost one.

## How hosts find each other

| Option | For | Against |
|-|-|-|
| A fixed port, and a key that the user copies | No shared storage | Two jobs on one machine conflict. It is what `init` and `node` already do. |
| A rendezvous server on the first host, like `torchrun` | No shared storage | One essential host, a port to agree on, and no safe way to hand out the key |
| Files in a shared directory (chosen) | Checkpoints need that directory anyway. Its permissions protect the key. | Polling, and NFS's caches |

Every decision is a file that is written under a temporary name and then linked, so the first writer wins
and nobody sees half a file. There are no locks, because many parallel file systems are mounted without
them. No NFS mount was available, so reading the directory before each lookup, against cached failed
lookups, is untested.

200 launchers on loopback, on 8 cores of a loaded machine, started, ran 10 steps of 5,000 actors, audited,
exported and exited in 9.5 s. 4.9 s of that was starting the nodes and creating the cluster.

## Who runs the hooks

| Option | Why not |
|-|-|
| The first host | Essential |
| The host of the controller's leader, or of the input client's shard | Both move without a failure, and each move loads and checks the graph again. Every launcher would also poll the cluster. |
| An actor | A hook reads files, partitions a graph for seconds and blocks |
| A lease in the run directory (chosen) | |

None of the others was built. The lease needs no safety: connecting under a client name fences the previous
driver, and returns how many messages each recipient has had accepted. `Run::send` skips that many. So
"start exactly once" needs no marker, and it holds in the middle of the input and across a checkpoint. A marker
file would have been wrong: it can be written after the checkpoint's cut. The price is that the hook must be
deterministic.

The driver is a child process, so that a blocked hook can be killed, and so that Python's hooks get a main thread.

## Changed input

At first only the count was checked, so an edited input file spliced two runs, and the audit passed.

| Option | Outcome |
|-|-|
| A digest for each pair in the cluster | A cost on every message's path, for the sake of one sender. Not built. |
| Digests in the run directory, written at each checkpoint | Misses a driver's failover. Not built. |
| A record in the run directory, synced before each send | Puts the shared storage's latency on all input. Not built. |
| A record written before each send, and synced every 100 ms and before each wait (the first version) | A power loss of the driver's host left the last messages unverified. So a missing record had to be tolerated, and damage silently ended the comparison. |
| Messages are held for up to 10 ms, and sent after one sync of all their records (chosen) | Every accepted message has a record, so a missing one is an error. A thread sends for a hook that is busy. |

In the first version, the record cost a `write` and 15 bytes. For 500,000 messages of 200 bytes from Python, in three alternating runs
of a development build, the hook took 2.9 µs of CPU for each with it, and 0.7 to 0.8 µs without.

The comparison is of bytes, so a `HashMap` or a pickled tensor can differ with equal content. That is an
error which names `launch.verify_input`: a refused resume costs less than a wrong result.

## More outputs than the cluster holds

A model of 40 actors that emitted 500 bytes a step stopped at step 611, with 16 MiB of outputs and no
message. A higher limit would only move that point, and keeps every output in memory on three nodes. The
driver now stores the outputs of one name in files of 1 MiB, and acknowledges each file once it is durable.
That name differs from the hooks' client, because a hook may receive its own outputs.

## What a second command may do

The directory holds numbered launches, each with a plan and at most one outcome. `created.json` is written
after the cluster exists and before any input. From then on, the only ways to a new cluster are a final
checkpoint and `--abandon N`. The flag takes a number so that it means the same on every host and at every
restart; a plain `--force` would let a late host abandon the launch that the others have just started.

A host that fails its disk check waits until all hosts have joined before it publishes the failure. Otherwise
a host that starts a moment later finds an ended launch, takes it for an earlier command's, starts the next
one and waits there for 300 s.

## Slurm

- Wrong guess: that the failure of the batch script's node ends the job, with SIGTERM to the other tasks. The
  man page of 22.05 does not say. With `--no-kill`, the step kept running and finished the run, and the job
  then stayed in `RUNNING` with nothing to end or requeue it. The template now has a standby step.
- The two host list crates were rejected after reading them: `hostlist_iter` drops zero padding, and
  `hostlist-parser` rejects underscores. `scontrol show hostnames` is exact.
- `scontrol update TimeLimit`, to make the signal come early in the test, failed with "Unexpected message
  received" at a load average of 120, with `MessageTimeout=3`. The cause was not found. The test now waits for the real limit.

## Random faults

A throwaway script ran a 3,000-actor lock-step run on 3 to 5 launchers, and at random times killed a host, all
hosts or one child, or sent SIGUSR1 with or without a kill during the checkpoint. It restarted the same command,
on other hosts after a checkpoint. All 180 runs ended bit-identical to an undisturbed one, with the same count
of accepted messages, and no launch failed.
