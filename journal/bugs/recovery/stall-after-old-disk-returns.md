# One unexplained stall after an old disk returned

The scenario of `old-disk-elects-itself-on-hello.md` stalled once, on an overloaded host. For at least 20 s no shard served, and `status`
said that the cluster waited for `c`, the machine that had been paused and resumed. A restart of all recovered it without loss. The nodes'
logs were not kept.

`status` names a machine only if it does not answer, and the script never checked that `c` was still alive. So `c` had probably exited or hung.
With `a` on an old disk, `b` then had no quorum, and was right to wait. Why `c` was silent is unknown.

| Attempt to repeat it | Result |
|-|-|
| Real nodes of the same build, six clusters on four shared cores, 714 returns of the old disk | No stall and no exit |
| The simulator, 2,000 seeds of six returns each, with delays of up to 64 ms and fsyncs of up to 128 ms | No stall and no panic |
| Reading the poll loop, the listener, the workers and the watchdog for a lost wake-up, or an `EINTR` after the pause | None found |

## The next occurrence

The cause is still unknown, so a hang now ends by itself and leaves evidence. A thread that takes no lock counts the event loop's passes (`node/hang_monitor.rs`). It warns after 10 s without one.
After 120 s it makes the node's threads print their stacks, and aborts the process, which its supervisor restarts. No running handler is blamed.

| Option | Verdict |
|-|-|
| Let the ping thread watch | Rejected: it is missing without UDP, and an evicted node gets no pings. |
| Stop the node with an error | Rejected: that takes the locks that a hung thread holds. |
| Abort only a pass that uses no CPU time | Rejected: it misses a loop that spins, and handlers use CPU time beside a deadlock. |

**Cost.** One more thread, which wakes every 2 s. A program that embeds a hung node ends with it. A loop that makes passes and still does not answer goes unnoticed.

**Test.** `hung_node_prints_its_stacks_and_aborts`.
