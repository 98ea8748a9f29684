# Finding slow machines

## Problem

On 200 shared virtual machines a lock-step model ran 2.7 steps a second while the median node used 15% of a core. With one machine
stopped for three quarters of the time, or with a 400 ms fsync, `status` said `healthy` or named another machine. Every delay that a
node reported was lateness, and in lock-step every machine is equally late.

## What to measure

| Option | Result |
|-|-|
| Each node's share of a round, against the median | Kept only as the timeline. It cannot tell a slow machine from one with more work, and a machine without roles has no round. |
| The share, divided by a count of work | Not built. Turns of different actors differ by orders of magnitude. |
| The hardware's response, whatever the work | Chosen: time without a core, a write's latency and a round trip. |

**CPU.** The lateness of the node's own ticks would have needed no driver code, but a long pass looks like a stop, and a tick that has
run at the end of a periodic stop stays in phase with it. Thread CPU time against elapsed time takes a sleeping handler for a slow
machine. So a thread sleeps until fixed times, 10 ms apart, and counts the late wake-ups. A sleeper preempts a busy competitor, and so
misses contention, which is why the run queue's time and the steal time count too. A calibration loop would also find a slower
processor, but an idle core that has lowered its frequency would then stay slow for good once it had lost its work.

**Disk.** The first idea divided the latency by the write's size. A slow disk makes batches larger, so 100 ms for 4 MiB would have
passed as 6 ms. Subtracting the transfer at 100 MB/s keeps it visible.

**Network.** Timestamps in frame headers need no extra frame, but give a one-way delay only against a recent minimum, which a lasting
queue raises. A probe goes behind the data on the same connection, so it sees queues and retransmissions. A node judges its own network by the
faster half of five partners: its own fault delays all of them, and a partner's fault only one. Nobody has to collect observations of
other nodes. The first version stopped probing after eight unanswered probes, which a peer without a table drops, so that target
would have stayed slow for good.

## Who decides

| Option | Messages at 2,000 nodes | Result |
|-|-|-|
| Every node reports to the leader, four times a second | 8,000 a second, on 2,000 connections of one node | Not built |
| Reports are summed along the table's tree | Bounded | Not built. A slow inner node delays its subtree's reports. |
| Probes carry the figures, each node takes its partners' median, and only outliers report | 40 a second on each node. At the controller none, or about 1,000 a second if half are slow | Chosen |

A median of about eleven nodes is rough, but its error makes a miss far more often than a false verdict.

## Thresholds

The window is 2 s. Latencies drop their worst three periods of eight, so one pause of half a second names nobody. Wrong guesses:

- When all disks slowed down together, the first node to finish a period saw its partners' older figures, and was slow. A verdict
  now needs half a second of confirmation, which is the age of those figures.
- A ratio of 1.5 in CPU time was not enough. On a host with a load of 70 on 32 cores, all nodes waited for 45 to 88% of the time, and 5 of 341
  readings of four healthy clusters named one. The ratio of what remains is noise there, and those nodes' wake-ups were at most 3 ms
  later than the median's. A node must now also be 25 points worse.
- On such a host the largest of the three shares hid stops for half of the time, since every node's run queue took as much. So wake-ups that
  are three times as late as the median's, and 10 ms more, count by themselves.
- With one probe a period for each partner, 20% loss went unnamed for over 2.5 s in one of 16 simulated runs. A node that has seen two
  slow partners now probes three times as often.

## Results

`bench --profile lock-step --nodes 12 --actors 2400 --duration 16 --fault KIND@4`, once each, in the development profile on a host with a load
above 110 on 32 cores. Polls are 100 ms apart, and count from 2.5 s after the fault. No poll named another machine, and no vote was refused.

| Fault | Named after | Polls that named it | Worst second, of the earlier rate | 85% regained after |
|-|-:|-:|-:|-:|
| `slow-cpu` | 2.1 s | 100% | 25% | 4 s |
| `periodic-stops` | 2.4 s | 100% | 63% | 4 s |
| `slow-disk` | 1.8 s | 100% | 21% | 6 s |
| `slow-link` | 2.0 s | 100% | 18% | 4 s |
| `packet-loss` | 2.2 s | 100% | 15% | 4 s |

A machine stays named while it is relieved. Before relief existed, the same faults on 8 nodes were also named in every poll.

With 20 nodes under a replay of real machines' stolen time, on that loaded host, three seeds ran at 0.39, 0.40 and 0.46 of the reference. Two of them
moved nothing: the host's own contention puts every node near 80%, so none is an outlier. In a further run, at a load of 150, the mean node's step was 58% waiting,
12% witness, 11% sending, 8% backup, 5% turns and 5% its own disk. Each hand-over between threads and machines then waits for a core.

The simulator's slow link first gave each connection a fair share and no common buffer. With few busy connections, the faster half of
the probes then saw only 12 ms, and one of 16 runs named nobody in 2.5 s. It now has the buffer of a real FIFO link. The miss remains
for links with fair queueing.

## The timeline

A round has no clear start in a model with timers, a vote delay or several layers, so nothing is timed by round. After each flush the node
notes what holds its output, and the time until the next flush goes to that phase. A commit's time is divided afterwards, in the
proportions of its record. The reader divides the sums by the steps.

## The benchmark's slow machines

| Fault | Rejected | Chosen |
|-|-|-|
| Disk | A hook in the node, or an interposed `fdatasync`: both would ship in the product. A preloaded library needs a compiler. | `ptrace` of the disk thread, which costs nothing before the fault |
| CPU | A cgroup needs privileges | Signals, by the process's CPU clock |
| Link, loss | A proxy has its own TCP connections, so loss would cause no retransmission timeout | The fault harness's packet marks, with a queue for the rate |

## Verifying a long run

The `lock-step` reference repeats every step of every cell, which for ten minutes of 300,000 cells is over a billion. Checking a sample of the
cells would be weaker. The cells of one step are independent, so they now run on all cores, and each core interleaves eight, since
one cell's fold is a chain of dependent operations. The comparison is the same, bit for bit.

A step of 300,000 cells took 298 ms on one thread and 71 ms on four, with states of 256 bytes, and 249 ms on four with 16 KiB (0.49 s of CPU).
That is once each, on a host with a load above 110, where more threads gained nothing. Ten minutes at five steps a second therefore take about 25
CPU-minutes. The interleaving was not measured by itself. Not tried: votes of 8 bytes instead of 16, and replaying while the run is in progress.
