# A round's turns on all cores, with one wake-up

Supersedes the loans of [shard-loans](shard-loans.md) and [step-latency](step-latency.md), and the limit on peers of [vote-delay-schedule](vote-delay-schedule.md).

## Problem

On 200 four-core machines ([step-time](step-time.md)), a node ran all turns of a step on its polling thread: 28 ms on the median machine and 111 on the last, while three cores were idle.
The existing loans had lost there, 142 ms a step against 114, and were off with many peers. Reading them gave four reasons:

- Every pass over the arrivals counted as a ready turn, and woke the workers. A step has up to ten.
- A worker took the node's lock for each slice of 1 ms, and interrupted the poll after it. The polling thread holds that lock for every frame, so the worker slept on it.
- The polling thread ran no turns meanwhile, so a round waited for the first worker to wake.
- Each tick and each report of the watchdog recalled every shard. If the host had stopped a borrower, the whole node waited for it.

## Design

| Rule | Reason |
|-|-|
| After a flush, the polling thread lends all ready shards to one queue, and wakes a worker for each millisecond of ready turns beyond the first | One wake-up for a round, and none for a pass. The estimate is the ready turns times their measured cost, so it also covers timers and messages |
| The queue has its own lock. A worker takes a shard, runs it for up to 4 ms and returns it without the node's lock | Only the first return after a flush wakes the poll |
| The polling thread takes shards from the same queue, between its I/O passes | Nothing waits for a worker that has not woken |
| The polling thread seals each returned shard at its next flush | A seal only freezes two buffers. The record leaves while other shards run |
| A tick waits up to 25 ms for a round's loans. The watchdog recalls only the stalled worker's shard, and only if that needs no wait | A stopped core delays one shard |
| A lent shard still counts as uncommitted | With a vote delay, the previous step's frames would otherwise leave without it |
| A machine has spare cores from 40% idle time, until 25% | A working machine with its tunnel is about 50% idle. The bounds were 60 and 40% |
