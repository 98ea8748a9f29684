# Handlers that crash their node

## The problem

Native code in one Python handler segfaulted on the same turn in every attempt. The turn never committed, so each
node that took the shard over ran it and died. In 90 s nodes crashed 41 times, and no log named the actor. An abort and
the out-of-memory killer do the same, and the last leaves the process no chance to say anything.

## Finding the turn

| Option | Why not, or why |
|-|-|
| Commit "actor X is about to run" before each turn | A commit for each turn |
| After a crash, run the lost shards with such commits, or bisect their actors | Every ordinary failover would be slow, since a peer cannot tell why a node ended. |
| Catch the signal, park the thread and let the node report | The heap may be corrupt, and the thread may hold the allocator's or the interpreter's lock. The node could commit garbage. It does nothing for SIGKILL. |
| Let the launcher read the exit status | Nodes also run under other supervisors, and the status names no actor. |
| A marker for each worker in a shared file mapping | Chosen. The kernel keeps it however the process ends. |

Under Callgrind the markers cost 49 instructions for a turn of one message, the dearest kind, and nothing for each further
message. The file is in the data directory and not in `/dev/shm`, which would leak files and does not outlast a container.
The price is a page fault after each writeback, which was not measured.

## Telling the guilty from the innocent

A marker only says that a turn was running. A signal handler adds the signal to the marker of the thread that raised it,
which clears the other turns of that process. Two such crashes suspend the actor until `resume`.

Without a signal, an actor that exhausts memory looks exactly like one whose node an operator kills during a long turn.
The kernel's `oom_kill` counter does not settle it: it is host-wide, and misses Slurm's and systemd's own killers and a call
to `exit`. So that suspension is never final. It lasts 1 to 2 s after the third crash and doubles with each further one.
The random part separates actors that were running together.

Wrong guesses about when a crash stops counting:

- *When the actor finishes a turn.* The turns before the fatal one were not committed either. They succeed in every attempt.
- *When it commits a turn.* An actor with a 20 Hz timer commits one before the fatal message is delivered again, every time.
- *Never, for some seconds.* The one busy actor of a node is in the marker at every kill, and would be suspended while it works.

So the marker also has the turn's *source*: a timer's id, a step, or the sender of a single message. Only crashes on one
source add up, and a committed turn of that source clears them. After two crashes an actor gets one message in a turn, so
that there is a source. Anything else is cleared after 20 s of life under one primary.

## A bug in every actor

Convicting 300,000 actors one at a time would not end. Once one node has crashed four times in three actors of a type, the
whole type is delayed in the same way. The count is by node, because a power loss ends one turn on each of 200.

## Reaching the other machines

The crashed node stores its crashes, and each node that knows of one repeats it to the shard's replicas every second. The
placement table would have been durable, but it needs a quorum just when nodes are falling, and the shard's log needs a
primary that lives. A new primary starts a delay from the beginning, so a failed retry takes down one node and not each replica.

That was not enough, and CI failed on it. After a restart of all nodes, a primary that had not crashed itself ran the handler
before the two crashed nodes had repeated their reports. The loss of one of those two would have ended the suspension too. And a
cleared crash was only remembered in memory, so a restart could bring it back from a marker, and count it against an innocent actor.

| Option | Why not, or why |
|-|-|
| A suspension in the shard's image | It covers the verdict, and not the first crash or the cleared ones. Markers would still undo a `resume`. |
| Wait for reports before the first turn | Either a timeout on every failover, or a wait for nodes that may be gone |
| Each node journals its ledger, and replicas exchange a shard's entries with each probe | Chosen. The entries precede the probe's reply and the first update on their links, and the update in the journal. Without crashes it costs nothing. |

A cleared signal is kept for good, since a node that was down during `resume` still reports it. The simulator's `CrashingActor`
reproduces these cases.

An actor that blocks in one turn while its nodes are killed three times from outside is still delayed. Nothing on the node tells that
from a handler that computes and then calls `_exit`. [Its launcher can](../bugs/runtime/innocent-actor-suspended.md).

## Results

One `launch` each, with three local machines and the default `suspension_timeout`. All ended with status 1 and a checkpoint.

| Handler | Crashes | Whole launch |
|-|-|-|
| One of 24 actors segfaults | 4 (41 in 90 s before, without an end) | 15 s |
| One of 24 raises SIGKILL, or calls `_exit` | 5 | 18 s |
| All of 1,000 segfault | 24 | 63 s |
| All of 1,000 raise SIGKILL | 23 | 57 s |
