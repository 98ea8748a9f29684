> Partly superseded by [planted-bugs](planted-bugs.md).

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
found no sixth machine; it passed with a third spare. `../bugs/testing/found-by-fault-tests.md` has the review of both.

## Python, steps and checkpoints

A second reader listed the promises of the finished docs again. The checker had nothing for the Python
package, step actors, paced timers, graph placement, `TrackedBuffer`, audits, checkpoints or restores.

- **Python.** The supervisor, the faults and the checker stay in Rust, and only the actors and the
  clients' calls exist twice, since those are what is tested. The supervisor now reads pair counters
  and no states. Histories changed from `postcard` to JSON lines, so Python needs no encoder.
- **Steps.** The workers are random, so steps got their own deterministic actors. The checker computes
  them serially, and needs no log.
- **Cuts.** A checkpoint's states cannot be read through the public API without an export, so a live cut
  is checked by its audit and by its totals. The `restore` fault checks the content: whatever a
  checkpoint with a stop omits or repeats shows in the continued histories.
- **Cuts during outages.** At first each cut followed a read of every shard, so none began during an
  outage, and 2 of 637 timed out. With half of them using an earlier read, 11 of 236 did.

Two changes to a copy of the Python actors stood in for a faulty load of a state. Replacing the view
by a copy gave 8 `UncommittedTurn`, and zeroing one word gave 496 `WrongStep`, in one run of 3 kills.

| Workload | Seeds | Faults | Of them restores | Events | Steps | Cuts | Violations |
|-|-|-|-|-|-|-|-|
| Rust | 201-204, 401, 402, 411-414, 421-424 | 753 | 12 | 35.6 million | 2.7 million | 640 | 0 |
| Python | 301, 302, 451, 461, 471 | 244 | 8 | 9.3 million | 0.66 million | 220 | 0 |

All ran as root on five machines, on a shared 32-core host with a load average of 35 to 70. Seeds below
400 preceded the `restore` fault, and 451 drew from five kinds only. No healthy node was evicted. The
slowest recovery took 14.8 s.

The checks were repeated at `aab31a8` with release builds.

| Where | Faults | Violations |
|-|-|-|
| One host, Rust, seeds 501-504 | 216 | 0 |
| One host, Python, seed 601 | 54 | 0 |
| Five separate machines, both languages at once | 45: power loss of one and of all, pauses, full and one-way partitions, packet loss, slow disks and clock steps. After the last power loss of all, one machine never returned | 0 |
| Simulator, seeds from 20,000,000 | 100,000 seeds, 12,000 with `--steps` and 6,000 with `--checkpoints` | 0 |

All 32 planted bugs were caught. The Python run evicted one healthy node, during a kill that followed a hung
disk on another machine, while compilers saturated the host. Its cause was not found.

The simulator does not reproduce it. `kill_after_a_hung_disk_evicts_no_healthy_node_of_a_slow_host` overlaps the two
faults in every order, with syncs of up to 100 ms and pauses of up to 400 ms on the healthy nodes, and 400 seeds
evicted none of them. The likely cause is therefore a stall of the node or its disk beyond the failure timeout, which no
peer can tell from a failure. An eviction costs a failover and no data.

## Planted bugs in the Python workload

Each row is one short run (three machines, two kills) of an edited copy of `python/faults`. The unedited copy passed.

| Edit | Violation |
|-|-|
| A step applies its votes in reverse order | `WrongStep` |
| One step writes its word 512 bytes further on | `WrongStep` |
| A NumPy view stops sharing memory when the state is loaded | `UncommittedTurn` |
| 1% of the sends are made twice | `Duplicated` |
| Requests get no reply | `Failure` |

Reading the checker had shown that it could miss the second and the last. A cell's fingerprint was the plain sum of
its mostly zero words, and a requester accepted any number of timeouts. The sum is now weighted by index, and a
requester must get a reply after the faults.

## The final check

A third reader repeated the checks at `f91523e`, with release builds and new seeds. None failed, and none was run twice.

| Where | Load and faults | Violations |
|-|-|-|
| One host, Rust, seeds 701-704 | 216 faults, 10.7 million events | 0 |
| One host, Python, seed 705 | 54 faults, 2.0 million events | 0 |
| Five separate machines, Rust (seed 706) and Python (707) at once | 39 faults, 3.2 and 2.3 million events: power losses, kills, pauses, full and one-way partitions, packet loss, slow disks and a replaced machine. After the last power loss of all, one machine never returned | 0 |
| Simulator, 100,000 seeds from 40,000,000 | 1.7 million faults, 193 million deliveries | 0 |
| Simulator, from 41,000,000: 8,000 seeds with `--steps`, then 5,000 with `--checkpoints` and 4,000 with `--long-forms` | 0.28 million faults, 34 million deliveries | 0 |

The runs on one host covered all 27 kinds and evicted no healthy node. Their slowest recovery took 14.7 s.

All 32 planted bugs were caught, 28 within 100 seeds. `no-epoch-check` took the longest, until seed 1,624 of 5,000.

Six documented behaviors had no check, and passed the tests that they now have: `undrain`, a fenced client's reads, a
checkpoint's mode, a damaged newest checkpoint, Python's `UnknownOutcomeError`, and the rejection of a client with
another version or seed. No test was found for these:

- Dropping a client waits for its unresolved sends, and a client panics on a message that it cannot encode.
- Replies pause behind 4 MiB of unacknowledged messages.
- `checkpoint` gives up after five lost cuts. The fault harness only tolerates that error.
- The documented delays as upper bounds, such as 200 ms until a turn is recorded and 16 ms between rounds of timers.

## One disk fault beside long outages

All of the above passed while a timeout still decided safety, because the schedule had copied the caveats of the
guarantee: old copies were at least 2.5 s old, a flipped last batch had no second fault, and no machine was away for more
than a few seconds beside a damaged one. Those exclusions are gone, and the `outage-with-` kinds aim at what they hid.
An old copy is now taken into memory, so that the copy's own pause rarely evicts the machine.

**Sensitivity.** With the core of `1e97fc6`, two of four runs ended in sequence gaps, within 15 faults in all: one after
an old copy, and one after zeroed batches. The planted bugs `restarted-replica-continues-alone` and
`response-before-witness` were **not** caught, in 60 and 72 faults. Each removes only one of several safeguards, and the likely
reason is that a loaded shard's floor reaches some other node anyway. The simulator remains their test.

A wrong guess: two of those runs ended in `Duplicated` and seemed to be catches. A correct core gave the same result
with a short `--settle-timeout`. If the slow workers' backlog has not drained, their final states are not final, so
`Duplicated` beside "messages or timers are outstanding" shows nothing.

| Core | Workload | Seeds | Machines | Faults in passed runs | Failed runs |
|-|-|-|-|-|-|
| `a61ed03` | Rust | 101-112 | 3, 4, 5, 8 | 180 | 2, by the harness: `isolate` found no running machine to cut off |
| `a61ed03` | Python | 123, 125 | 3, 5 | 24 | 0 |
| `3886d72` and the first fix below | Rust | 201-212, 214 | 3, 4, 5, 8 | 196 | 1, by the third finding below |
| The same | Rust, old copies only, outages up to 8 s | 213 | 5 | 40 | 0 |

These were release builds at `--rate 100`, on a 32-core host with a load average of 50 to 250, with most data directories
on tmpfs. No history had a violation. The harness declared a machine lost 11 times in the passed runs.

| Finding | Cause | Outcome |
|-|-|-|
| After one old copy, every audit failed and every checkpoint was refused | The absent backup knew of a commit beyond a fork on complete evidence. Nobody had seen it, but it counted as lost. | It is a warning now |
| `wait_until_redundant` returned 55 s after a partition of 58 s, although the actors had resumed | The delays matched TCP's retransmission times. The client counted each write to the kernel as progress, so polling kept a half-open connection. | Only a backlog or the first unanswered write counts. Partitions of 41 and 42 s then took 1.0 and 1.5 s. |
| A slow worker was suspended for 1.4 s as the cause of four crashes | It is nearly always in a turn when a node is killed, and the cluster never ran for the 20 s that clear it | Open. It is retried, and loses nothing. |

**Restart times.** Eight local nodes ran the vote mesh with 12,000 actors, at a load average of 21 to 87. All were killed at
once and started again. The figure is `max_stall_ms`, and every run was verified.

| Machines that return | Three runs |
|-|-|
| 8 | 2.04, 2.18, 1.91 s |
| 7 | 3.76, 4.52, 4.68 s |

With 1,200 actors they took 0.80 and 3.27 s at a load average of 120, and 4.90 and 5.65 s at one above 200.
