# Periodic work took all the time of a node without a core

- **Found by** a model that ran 200 nodes on 6 cores, and 480 on 48 machines.
- **Symptom.** On 6 cores, turns were 1.2% of the CPU time, and no step ended. On 48 machines, three controller members were silent for 1 to 3 s at the start, and one was evicted.
- **Cause.** A node that waits for a core finds a tick due in each time slice, and then has a millisecond for its sockets, where hundreds of handshakes went before heartbeats.
  A member's tick also made a plan, which searched all nodes for each moved shard, and the member took up to 2,000 speed reports a second.
- **Fix.** `node/tick_timer.rs`: ticks are four times their usual delay or their duration apart, and the pacer's least rate falls with them. Handshakes are bulk work.
  A plan uses a heap, and above 250 nodes its samples and the reports are rarer. These scans no longer run in each tick or flush:

  | Scan | Share of the CPU time on 6 cores | Now |
  |-|-:|-|
  | `TCP_INFO` of every socket | 4.2% | 48 sockets |
  | Every link, for suspects, in each flush of a takeover | 6.0% during moves | Once in a tick |
  | Every section, for an overdue one | 2.3% | Up to the first |
  | Expanding chunks older than `park_delay`, and reading them for `status` | 2.8% | Only after four steps |
  | Every shard, for an unconfirmed replica | 0.7% | Once for each table |

- **Failed attempt.** Slower ticks alone left 0.07 steps a second. Most nodes sleep often and get a core promptly, so only the busiest are late, and every step waits for those.
- **Rejected, untested.** A pacer that follows the commit latency without a limit. The commits that end a long outage would then delay the next sweep by as long again.
- **Cost.** A starved node notices failures and parks messages up to a quarter of its failure timeout later.
- **Tests.** `ticks_are_rarer_only_while_most_are_late` and `long_tick_leaves_time_for_other_work`. The scans and the priority of handshakes have none.
