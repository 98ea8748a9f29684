# Outages of shared storage

## Problem

The nodes need no shared storage, yet its outages stopped runs in four ways. A node's log was a file there, so one
blocked line on the event loop prevented a failover. Each error ended the driver and counted toward its three
failures. With a full disk, launchers ignored SIGTERM, and logged one line for each poll. And a local cluster's
journals needed `flock` there.

## Logs

| Option | Outcome |
|-|-|
| Log to the local disk | Fills the journal's disk, and loses the log with the host |
| A non-blocking `tracing` writer only | Handlers print too |
| A pipe and a thread inside each node | Loses the last lines of a crash |
| A pipe to the launcher, and a bounded queue there (chosen) | A crash loses nothing that was printed |

The same queue is in front of every command's standard error, which Slurm puts on shared storage. `tracing-appender`
was not used: it either blocks or drops whenever its queue is full, and does not retry a failed write. This one drops
only after 0.5 s without progress, so a fast printer on a healthy disk loses nothing.

## Failures

A larger limit, or one that decays, still adds up or hides a hook that always fails late. So a failure is classified.
It is not counted if its cause is `ENOSPC`, `EDQUOT`, `EIO` or `ESTALE`, or if a test write fails at that moment, which
covers a lost mount. Digests and outputs are retried in place, because a new driver repeats the whole input hook.

There is no timeout for an outage. The actors may be making progress throughout, and the scheduler has a time limit.

That was wrong for a hook that writes to another file system, such as a home directory over its quota: the run held its
allocation and repeated its input without end. Failing at once would make a short outage fatal, and the error has no path that
tells the file systems apart. So after 30 minutes of retries the driver tries a final checkpoint. If that fits, the run ends and
loses nothing. If not, it keeps waiting.

The verdict came from a file, which a quota or `EIO` prevents, and only after a driver had exited. A heartbeat file that stops would
need the reader's clock. The driver and its launcher now tell five nodes, which repeat the error to monitors for 5 s.

## Signals

Giving up 20 s after any signal was the first design. But `--signal=USR1@300` leaves five minutes, and the local disks
are lost with the allocation. Only SIGTERM and SIGINT start that timer now.

## Random faults

A throwaway script ran a closed loop of 1,500 requests on four launchers, with the run directory on a tmpfs. At random
it filled that file system for up to 3 s, or paused the driver and its launcher beyond the lease. Six runs had 39 full
disks and 45 pauses. Each ended with every request handled once, every output exported once, and no counted failure.
