# Memory after a backlog

## Problem

In a soak, a node's RSS rose in steps from 214 to 313-418 MiB, and did not come back. The search for a
buffer that keeps its peak capacity had found nothing.

## Cause

There was no such buffer. A temporary counting allocator, and the thread count, showed this on one node of
`seqmail bench --nodes 4 --actors 400 --rate 200` with restarts:

| | RSS, MiB | Live heap, MiB | Threads |
|-|-:|-:|-:|
| Before a backlog | 34 | 7 | 7 |
| During it | 348 | 28 | 39 |
| 30 s later | 343 | 10 | 39 |

mimalloc keeps pages for each thread, about 10 MiB for one that has run the loop, and frees them only when
that thread allocates or exits. Two faults made that matter:

1. A slice whose turns average 50 µs adds a loop thread. The average included the waits for the node's
   lock, so each added thread was a reason for another, up to one per core, for turns of a few microseconds.
2. Threads parked and never exited.

## Changes

Single runs with a 4 s pause of one node, on a 32-vCPU machine with a load average of 14-18. The figures are
for the three other nodes, some seconds after the backlog. RSS was 34 MiB before it.

| Change | Threads | RSS, MiB |
|-|-:|-:|
| None (two runs) | 36-41 | 193-302 |
| Time only the handlers | 11-17 | 85-107 |
| Also: wake the last parked thread first, and exit after 1 s | 6-7 | 63-88 |

The rest is free memory inside huge pages. mimalloc returns only whole 2 MiB ranges, and a few long-lived
pages, allocated during the backlog, pin most of the ranges that it used. One node had 14 MiB in live blocks and
an RSS of 78 MiB. So RSS follows the worst backlog so far.

| Setting | RSS after that pause | Through ten pauses, on an overloaded machine | Cost | Kept |
|-|-:|-:|-|-|
| Default | 63-88 | 110-164 | | Yes |
| `MIMALLOC_ALLOW_THP=1`: return 64 KiB ranges | 41-47 | 84-160 | Not measured. In 10 minutes of restarts it reached 114-124 MiB, the default 115-136 | No |
| `MIMALLOC_ALLOW_THP=0`: no huge pages | Not run | 65-127 | 8-12% fewer votes per CPU-second on `random` and 10-14% on `distinct`, in three simultaneous pairs each | No |
| `MIMALLOC_PAGE_RECLAIM_ON_FREE=1` | Not run | 103-173 | | No |

The runs with ten pauses were at the same time, with a load average of 50-76, and none kept up. An earlier
entry put the gain from huge pages within the noise; simultaneous runs resolve it.

## Soak

Commit `0e208e8`. Two runs at once, each of 4 nodes, 400 actors and 216,000 ticks at 200 Hz, with a fault
every two minutes. Each verified its 2,164,000,000 votes, with no refusal and no eviction other than the nine
faults. Other jobs raised the machine's load average from 23-52 in the first half to 34-70 in the second.
"Early" and "late" are the maxima over the first and the last 162 s.

| | `restart`, on disk: early | Late | `pause`, on tmpfs: early | Late |
|-|-:|-:|-:|-:|
| Journal, MiB | 256 | 256 | 256 | 256 |
| Largest data directory of both runs, MiB | 321 | 321 | 321 | 321 |
| RSS, MiB | 81 | 118 | 97 | 184 |

| Fault | Stall after each, ms |
|-|-|
| `restart` | 73, 85, 71, 76, 162, 150, 152, 63, 209 |
| `pause` | 926, 1,024, 1,163, 1,278, 1,081, 1,229, 1,180, 1,098, 1,147 |

**RSS still does not stay within 10% of its early value.** It is about a third of what it was, and levels
off: 107 MiB after 5 minutes and 118 after 18 with restarts, and 173 MiB after 8 minutes and 184 after 18 with
pauses, apart from one peak of 225. The stalls do not stay within 10% either. They rise and fall, probably with
the machine's other load. The soak has not run on an idle machine.

A restarting node reads its whole journal into memory, so it briefly reaches 325-366 MiB.
