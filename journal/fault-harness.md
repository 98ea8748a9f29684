# The fault harness and its checker

The checker needs every committed turn of every actor, without trusting the runtime's own counters.
It was written from the guarantees and the public API, before its author read the protocol.

## Choices

- **Where the log lives.** A log in the actor's state grows without bound, and a file written by the
  handler includes turns that never commit. So events leave through `emit`, and the state keeps the
  unemitted tail and a fingerprint. That relies on the stream under test, but a log that was lost,
  repeated or forked does not reproduce the final fingerprint. Only one event in 16 emits, or no turn
  would take the path that records receipts late.
- **Reads.** No linearizability search is needed: an actor's log is a total order, so one sweep with
  each actor's highest observed event decides it.
- **Partitions.** A user-space proxy acknowledges what it receives, so it cannot lose packets or cut
  one direction as a network does. A namespace for each machine needs its own addresses. One private
  namespace with nftables does it on loopback: the dialer is identified by its group id, and the
  listener by its port.
- **Frozen disks.** A harness killed during `fsfreeze` would leave unkillable nodes, so a child
  process thaws the disk when its input closes. After SIGKILL during a freeze, no process, mount or
  loop device remained, only the temporary directories.

## Planted bugs

Each was a temporary change to the runtime.

| Change | Result |
|-|-|
| Commit without waiting for the backup | A sequence gap within 11 faults of the default mix. An 8-fault run missed it: a killed primary's records are already in the backup's socket, and no partition lasted until a failover. |
| Answer reads before the commit | 614 `UncommittedTurn` and 57 `StaleRead` in 26 faults |
| No `O_DIRECT` and no fsync | No recovery from the first `restart-all` |
| Stream to a client before the commit | No progress: the clients could not connect |
| Reads do not force a commit | **Missed** in 20 faults. The likely reason is that a loaded shard always has an uncommitted record for the read to wait on, so it needs an idle shard. |

The loop devices have no volatile cache, so `power-loss` should not be expected to notice a missing
fsync after an `O_DIRECT` write.

## First results

Seeds 1 to 8, 3 to 5 machines with one or two nodes each, 3,000 to 12,000 client sends a second, on
8 cores of a shared machine: 492 faults of all 26 kinds and 1,118 client kills, with 33.6 million
events and no violation. Recovery took 0.6 s at the median. The slowest, 11.8 s, followed a restart
of everything without one machine.

Two results were the harness's own errors. It counted 4 evictions of healthy nodes after a split,
having assumed that the controller's majority is on the larger side. And seed 7 stopped when a drain
found no sixth machine; it passed with a third spare. `bugs-found-by-fault-tests.md` has the review of both.
