# Journal

`design/` has one entry for each design decision: the problem, the options with their numbers, the
wrong guesses and the choice. [`bugs/`](#bugs) has a short note for each bug. An entry's figures, names
and open problems are those of its time. The [README](../README.md) and [ARCHITECTURE.md](../ARCHITECTURE.md)
describe today's system.

| Status | Meaning |
|-|-|
| current | Its decision holds. |
| partly superseded | A later entry has changed a part of it. |
| superseded | A later entry has replaced it. |
| rejected | An alternative that was built, measured and not kept. The entry names its commit. |

## Replication and recovery

| Entry | Subject | Status |
|-|-|-|
| [replication-protocol](design/replication-protocol.md) | One update type for every copy, and fencing by the table | current |
| [commit-evidence](design/commit-evidence.md) | Witnesses and floors, which show that a restarted replica is current | partly superseded by [bugs/recovery/old-disk-undoes-long-outage](bugs/recovery/old-disk-undoes-long-outage.md), [conflicting-histories](design/conflicting-histories.md) and [two-witnesses](design/two-witnesses.md) |
| [two-witnesses](design/two-witnesses.md) | The first of two witnesses commits; why data frames still carry floors | current |
| [stale-disks](design/stale-disks.md) | Detection of an old disk by marks and a timeout | superseded by [commit-evidence](design/commit-evidence.md) |
| [conflicting-histories](design/conflicting-histories.md) | Two histories with commits both stop, until an operator discards one | current |
| [indistinguishable-recoveries](design/indistinguishable-recoveries.md) | Waits and rollbacks that no rule can remove | current |
| [creations](design/creations.md) | A cluster file belongs to one creation | current |
| [controller-consensus](design/controller-consensus.md) | The controller's Raft wrapper, and quorums that tolerate an old disk | partly superseded by [conflicting-histories](design/conflicting-histories.md) |
| [three-replicas](design/three-replicas.md) | Three replicas instead of two and a standby | rejected |
| [standby-feed](design/standby-feed.md) | Sending the standby every record instead of deltas | rejected |
| [receiver-copy](design/receiver-copy.md) | The receiver's journal as the second copy of a payload | rejected |

## Storage and checkpoints

| Entry | Subject | Status |
|-|-|-|
| [journal-format](design/journal-format.md) | The journal's layout and write path, and torn writes | partly superseded by [direct-journal-writes](design/direct-journal-writes.md) |
| [direct-journal-writes](design/direct-journal-writes.md) | Journal writes without a copy, and the backup's apply | current |
| [fork-and-direct-writes](design/fork-and-direct-writes.md) | A fork waits for running direct writes | current |
| [format-versions](design/format-versions.md) | Format versions, fixtures and golden bytes | current |
| [large-state](design/large-state.md) | Tracked buffers, so that a commit records only the changed bytes | partly superseded by [standby-catch-up](design/standby-catch-up.md) |
| [standby-catch-up](design/standby-catch-up.md) | Standbys at any write rate, the streamed replay, and a node's memory | current |
| [parallel-checkpoints](design/parallel-checkpoints.md) | Nodes write and restore their own extents; an export's memory | current |
| [checkpoints](design/checkpoints.md) | The consistent cut, the stop and the restore | partly superseded by [parallel-checkpoints](design/parallel-checkpoints.md), [bugs/checkpoints/restore-skips-audit](bugs/checkpoints/restore-skips-audit.md) and [bugs/checkpoints/restore-copies-shared-votes](bugs/checkpoints/restore-copies-shared-votes.md) |
| [export-format](design/export-format.md) | Parquet for exports, with dtypes and shapes | current |

## Network, failure detection and placement

| Entry | Subject | Status |
|-|-|-|
| [transport](design/transport.md) | The TLS provider, the record layer and socket options | current |
| [io-uring](design/io-uring.md) | io_uring instead of epoll and a disk thread | rejected |
| [relays](design/relays.md) | Two-hop relays instead of direct links | rejected |
| [addresses](design/addresses.md) | Slow name lookups, changed addresses and idle connections | current |
| [failure-timeout](design/failure-timeout.md) | Why the failure timeout is 800 ms | partly superseded by [pings](design/pings.md) |
| [pings](design/pings.md) | Pings tell a silent machine from a busy one | current |
| [slow-links](design/slow-links.md) | Signs of life, a control connection and resumable transfers | current |
| [packet-loss](design/packet-loss.md) | Why a machine with packet loss is not evicted | partly superseded by [placement-by-speed](design/placement-by-speed.md) |
| [racks](design/racks.md) | Replica placement across failure domains | partly superseded by [failure-tolerance](design/failure-tolerance.md) |
| [failure-tolerance](design/failure-tolerance.md) | One definition of what a placement survives, for `status`, `wait_until_redundant` and the planner | current |
| [graph-partitioning](design/graph-partitioning.md) | Partitioning a declared graph with METIS | current |
| [rebalancing](design/rebalancing.md) | Shard moves by measured load | partly superseded by [placement-by-speed](design/placement-by-speed.md) |
| [placement-by-speed](design/placement-by-speed.md) | One planner for slow, restarted and overloaded nodes | partly superseded by [shares-by-speed](design/shares-by-speed.md) |
| [shares-by-speed](design/shares-by-speed.md) | Dividing the primaries by predicted path, when a plan repays its moves, and the cost of a pause | partly superseded by [many-slow-machines](design/many-slow-machines.md) |
| [many-slow-machines](design/many-slow-machines.md) | Why the planner stalled on 200 busy machines, and emptying against partial shares | current |
| [overload](design/overload.md) | Why an overload must add no work to a step, and what is still missed | current |
| [measured-work](design/measured-work.md) | Shares by each node's measured work and the expected longest path | current |
| [recovery-storms](design/recovery-storms.md) | Recovery of a large cluster from a power loss or a partition | current |
| [three-copies](design/three-copies.md) | The option that survives two disk faults | current |
| [handover](design/handover.md) | Planned moves in batches, which wait for no slow node | partly superseded by [portable-shards](design/portable-shards.md) |
| [portable-shards](design/portable-shards.md) | Moves in one takeover, and where a pause's time goes | current |
| [control-plane-scaling](design/control-plane-scaling.md) | The control plane at 2,000 nodes | current |

## Data path and flow control

| Entry | Subject | Status |
|-|-|-|
| [data-path-interfaces](design/data-path-interfaces.md) | The types and assertions that guard the data path's invariants | current |
| [cost-per-vote](design/cost-per-vote.md) | Four rounds of CPU optimization, with each change's gain | partly superseded by [compiled-routes](design/compiled-routes.md) and [direct-journal-writes](design/direct-journal-writes.md) |
| [compiled-routes](design/compiled-routes.md) | Routes that are compiled once for a repeated list of recipients | superseded by [link-routes](design/link-routes.md) |
| [link-routes](design/link-routes.md) | One route for each source shard and peer, matched pair by pair, and one ack for each peer | current |
| [wake-ups](design/wake-ups.md) | Fewer wake-ups, frames and journal writes in a tick | partly superseded by [direct-journal-writes](design/direct-journal-writes.md) and [memory-reserve](design/memory-reserve.md) |
| [input-table](design/input-table.md) | Received messages in their recipients' rows, and votes in planes | superseded by [linked-votes](design/linked-votes.md) |
| [linked-votes](design/linked-votes.md) | A route names each vote's position, a step reads its plane in place, and a link repeats its runs | current |
| [commit-schedule](design/commit-schedule.md) | One commit schedule for timers and cohorts of step actors | partly superseded by [rounds](design/rounds.md) |
| [rounds](design/rounds.md) | Each stage of a round starts when its input is complete; why noise caused a collapse | partly superseded by [pipelined-steps](design/pipelined-steps.md) and [step-latency](design/step-latency.md) |
| [pipelined-steps](design/pipelined-steps.md) | A step stays one round under jitter, and a node that is behind merges steps | partly superseded by [vote-delay-schedule](design/vote-delay-schedule.md) |
| [vote-delay-schedule](design/vote-delay-schedule.md) | Large steps overlap and do not merge; variants of the schedule, compared within one run on 200 machines | partly superseded by [parallel-rounds](design/parallel-rounds.md) |
| [parallel-rounds](design/parallel-rounds.md) | A round's shards go to a queue, and the workers wake once | current |
| [flow-control](design/flow-control.md) | Parking, pauses and holds for slow actors | current |
| [backlog-cost](design/backlog-cost.md) | Why a backlog multiplied journal writes, and the timer throttle | current |
| [bursts-and-multicasts](design/bursts-and-multicasts.md) | Output bursts, large multicasts and quadratic costs | partly superseded by [bugs/checkpoints/restore-copies-shared-votes](bugs/checkpoints/restore-copies-shared-votes.md) |
| [pair-reclamation](design/pair-reclamation.md) | The memory of a pair, and the reclamation of idle pairs | current |
| [memory-after-backlog](design/memory-after-backlog.md) | Why resident memory stayed high after a backlog | current |
| [memory-reserve](design/memory-reserve.md) | A reserve of resident memory against page faults | superseded by [no-memory-reserve](design/no-memory-reserve.md) |
| [frames](design/frames.md) | Pooled and borrowed frames, shared wake-ups, and the retransmission timeout | partly superseded by [step-latency](design/step-latency.md) |
| [step-latency](design/step-latency.md) | Early records, parallel turns and bulk frames shorten a step; what a peer still costs | partly superseded by [vote-delay-schedule](design/vote-delay-schedule.md) |
| [no-memory-reserve](design/no-memory-reserve.md) | The reserve caused the stalls of fresh clusters, and is removed | current |
| [steady-memory](design/steady-memory.md) | Memory growth in a steady run, whose target is not shown | current |

## Handlers, timers and clients

| Entry | Subject | Status |
|-|-|-|
| [handler-threads](design/handler-threads.md) | Turns run in the event loop, which moves when one runs long | partly superseded by [shard-loans](design/shard-loans.md) and [bugs/runtime/blocked-turns-delay-healthy-ones](bugs/runtime/blocked-turns-delay-healthy-ones.md) |
| [shard-loans](design/shard-loans.md) | A saturated node lends shards to workers | partly superseded by [parallel-rounds](design/parallel-rounds.md) |
| [socket-threads](design/socket-threads.md) | A saturated node lends connections to a thread pool | current |
| [batch-handlers](design/batch-handlers.md) | Many turns in one handler call | current |
| [handler-crashes](design/handler-crashes.md) | Finding and suspending an actor that crashes its node | current |
| [child-processes](design/child-processes.md) | The descriptors, signals and lifetime of a handler's child processes | current |
| [timers](design/timers.md) | Many timers on one actor, and clock offsets | partly superseded by [bugs/runtime/backward-clock-step-stops-timers](bugs/runtime/backward-clock-step-stops-timers.md) |
| [client-protocol](design/client-protocol.md) | Numbering, refusals, failover and replies in the client | partly superseded by [reply-mailbox](design/reply-mailbox.md) |
| [reply-mailbox](design/reply-mailbox.md) | Replies have their own mailbox | current |
| [accepted-count-and-requests](design/accepted-count-and-requests.md) | Why `get_accepted_count` counts requests | current |

## Steps and reductions

| Entry | Subject | Status |
|-|-|-|
| [step-actors](design/step-actors.md) | One turn for each step, with one vote from every voter | partly superseded by [step-numbers](design/step-numbers.md) |
| [step-numbers](design/step-numbers.md) | A step number in each vote | partly superseded by [finish](design/finish.md) and [vote-kinds](design/vote-kinds.md) |
| [vote-kinds](design/vote-kinds.md) | Voter groups are fixed for a cluster, and only a restore changes them | current |
| [vote-delay](design/vote-delay.md) | A declared delay of votes, so that steps overlap | partly superseded by [finish](design/finish.md) |
| [step-rate](design/step-rate.md) | At most one step in each period of the wall clock | partly superseded by [bugs/steps/step-rate-failover](bugs/steps/step-rate-failover.md) |
| [streamed-input](design/streamed-input.md) | Pacing of an actor that relays input as votes | current |
| [reductions](design/reductions.md) | Built-in reducers for blocks of keys | current |
| [rewiring](design/rewiring.md) | Edges and members that change inside a reduction's votes | current |
| [reduction-errors](design/reduction-errors.md) | Overflows, and contributors that are not members | current |

## Launcher and input

| Entry | Subject | Status |
|-|-|-|
| [launcher](design/launcher.md) | Coordination through a shared run directory, and the driver's lease | partly superseded by [driver-fencing](design/driver-fencing.md) and [hook-replay](design/hook-replay.md) |
| [driver-fencing](design/driver-fencing.md) | Fencing the files and clients of a replaced driver | current |
| [storage-outages](design/storage-outages.md) | Running through an outage of shared storage | current |
| [code-versions](design/code-versions.md) | One version of the code in a run | current |
| [type-formats](design/type-formats.md) | Schemas, by which stored bytes keep their meaning | current |
| [closed-loop-input](design/closed-loop-input.md) | Recorded reads and requests of the input hook | partly superseded by [hook-replay](design/hook-replay.md) |
| [hook-replay](design/hook-replay.md) | Matching the input hook's calls by position and key | current |
| [finish-ambiguities](design/finish-ambiguities.md) | Programs that a finish by tracing votes could not distinguish | superseded by [finish](design/finish.md) |
| [finish](design/finish.md) | Which votes may stay at the finish, and step limits | partly superseded by [held-steps](design/held-steps.md) |
| [step-control](design/step-control.md) | A step limit for each owner, its replay in hooks, and forks | current |
| [simulation](design/simulation.md) | Real nodes in memory behind the ordinary client, for notebooks, tests and `debug` | current |
| [recorders](design/recorders.md) | A row as an output of its step, and live plots from the driver | current |
| [continued-runs](design/continued-runs.md) | Continuing a finished run in a new run directory | current |
| [held-steps](design/held-steps.md) | The hold on steps and timers during `on_continue` | partly superseded by [pauses](design/pauses.md) |
| [pauses](design/pauses.md) | A pause is one durable state | current |
| [rust-parameters](design/rust-parameters.md) | Detection of unknown parameter keys in Rust | current |
| [edge-lists-by-sampling](design/edge-lists-by-sampling.md) | Detection of an edge list's layout from a sample of rows | superseded by [edge-lists](design/edge-lists.md) |
| [edge-lists](design/edge-lists.md) | An edge list with two readings is refused | current |

## Python

| Entry | Subject | Status |
|-|-|-|
| [python-state](design/python-state.md) | Saving an actor with `pickle`, and its arrays separately | partly superseded by [python-large-arrays](design/python-large-arrays.md) |
| [python-large-arrays](design/python-large-arrays.md) | Write tracking for large arrays that seldom change | current |
| [python-stacks](design/python-stacks.md) | One Python call for the steps of many actors | current |
| [event-sourced-state](design/event-sourced-state.md) | Recording the events of an array in place of its bytes | current |
| [learning-costs](design/learning-costs.md) | A learning model's CPU time and memory, by stage | current |
| [python-failover-state](design/python-failover-state.md) | Random streams for each actor, and the check of globals | current |
| [python-process-state](design/python-process-state.md) | Explicit rules for opaque globals, process settings and caches | current |
| [python-threads](design/python-threads.md) | An I/O thread that never waits for the interpreter's lock | partly superseded by [bugs/runtime/computing-turns-overlap](bugs/runtime/computing-turns-overlap.md) |
| [monty-example](design/monty-example.md) | The faults that running Monty's learning modules found | current |

## Monitoring

| Entry | Subject | Status |
|-|-|-|
| [monitoring](design/monitoring.md) | The definitions and costs of the metrics, and the dashboard's access control | current |
| [health](design/health.md) | The health verdict and the event history | current |
| [slow-machines](design/slow-machines.md) | How a node finds that its machine is slow, the timeline of a step, and the benchmark's slow machines | current |

## Benchmarks, tests and reviews

| Entry | Subject | Status |
|-|-|-|
| [benchmark-verifier](design/benchmark-verifier.md) | The benchmark's ledger, verifier and stall measurement | current |
| [reference-mesh](design/reference-mesh.md) | A hand-written reference program instead of a computed roofline | current |
| [lab-scale](design/lab-scale.md) | Runs on 40, 200 and 1,000 machines | current |
| [step-time](design/step-time.md) | Where a step's time goes on 200 machines, beside the limit | partly superseded by [step-halving](design/step-halving.md) |
| [step-halving](design/step-halving.md) | The attempt to halve that step: results, each change's gain, and what stands in the way | current |
| [sweeps-and-commit-waits](design/sweeps-and-commit-waits.md) | Sockets on all cores, partial and paced sweeps, and fewer waits in a commit | rejected |
| [python-scale](design/python-scale.md) | The lab's whole model in Python on one host | current |
| [dense-path-results](design/dense-path-results.md) | The first build of the dense path meets its counters, and saves no CPU | current |
| [cost-accounting](design/cost-accounting.md) | A vote's CPU time by stage and thread, and what removing each part gains | current |
| [targets](design/targets.md) | Each target since `b49ea67`, beside its result | current |
| [final-figures](design/final-figures.md) | The release against `b49ea67`, the reference and the peers, on one host | current |
| [step-halving-local](design/step-halving-local.md) | The faster steps against `0bea083a` on one host: CPU, failover, one core and Python | current |
| [local-200-nodes](design/local-200-nodes.md) | 200 nodes on one host under a dilated clock | current |
| [fault-harness](design/fault-harness.md) | The fault harness for real processes, and its history checker | partly superseded by [planted-bugs](design/planted-bugs.md) |
| [planted-bugs](design/planted-bugs.md) | Planted bugs as named points in one build | current |
| [recovery-model](design/recovery-model.md) | An exhaustive model of the recovery rules | current |
| [fuzzing](design/fuzzing.md) | Fuzzing by edits to a cluster's live traffic | current |
| [assumptions](design/assumptions.md) | A review of tests, protocol changes and assumptions about libraries | partly superseded by [fork-and-direct-writes](design/fork-and-direct-writes.md), [child-processes](design/child-processes.md), [bugs/launcher/repeated-link-on-nfs](bugs/launcher/repeated-link-on-nfs.md) and [bugs/checkpoints/partial-checkpoint-file](bugs/checkpoints/partial-checkpoint-file.md) |
| [review-of-replaced-tests](design/review-of-replaced-tests.md) | A second reading of replaced tests, and races in tests | partly superseded by [finish](design/finish.md) and [vote-kinds](design/vote-kinds.md) |
| [limits-of-the-guarantees](design/limits-of-the-guarantees.md) | The remaining limits of the guarantees, each with its reason | current |

## Bugs

Notes carry no status. The last column has the design entries that supersede some of them.

| Area | Subject | Later designs |
|-|-|-|
| [checkpoints](bugs/checkpoints) | Checkpoints, restores and exports | |
| [clients](bugs/clients) | Sends, requests, outputs and commands of clients | |
| [event-sourcing](bugs/event-sourcing) | Event-sourced values through moves, stops and reads | |
| [failover](bugs/failover) | Failure detection, elections, slow links, drains and placement | |
| [input-replay](bugs/input-replay) | Repeated reads, records and waits of the input hook | [hook-replay](design/hook-replay.md) |
| [launcher](bugs/launcher) | Launches, run directories, parameters and continued runs | [rust-parameters](design/rust-parameters.md) |
| [monitoring](bugs/monitoring) | Health verdicts and the event history | |
| [overload](bugs/overload) | Work that grew with load: redials, moves, parking and evictions | |
| [python-state](bugs/python-state) | Saved state, globals, caches and random streams in Python | [python-process-state](design/python-process-state.md) |
| [recovery](bugs/recovery) | Old, copied and replaced disks, declared losses, generations and creations | [conflicting-histories](design/conflicting-histories.md) and [creations](design/creations.md) |
| [results](bugs/results) | Snapshots, stored outputs, result files, recordings and exports | |
| [runtime](bugs/runtime) | Flow control, handler threads and crashes, timers and resource use | |
| [stacked-steps](bugs/stacked-steps) | `handle_steps`, and the check of its rows | |
| [steps](bugs/steps) | Votes, step numbers, reductions and the finish of a run | [finish](design/finish.md) and [vote-kinds](design/vote-kinds.md) |
| [testing](bugs/testing) | What the simulator and the fault tests first found, and faulty tests | [planted-bugs](design/planted-bugs.md) |
| [topologies](bugs/topologies) | Edge lists, matrices and graph files | [edge-lists](design/edge-lists.md) |
