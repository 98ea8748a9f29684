# Wake-ups, frames and journal writes in one tick

## Problem

The kernel was 27% of `random` and 31% of `distinct` on 8 local nodes. In a virtual machine a sleep
with its wake-up costs about 40 µs, and a small send about 50. A tick needs 21 frames (a record, its
confirmation and the votes, on each of 7 links) and one journal write. A trace of `random` showed 29
frames, 4.7 writes and 22 sleeps of the loop for each node and tick, and many more on a busy host.

| Cause | Change |
|-|-|
| Cleanup opens a record long before the tick, so its seal delay had expired when the turns began, and most records were split in two | The delay counts from the first turn |
| The first record started a write, and each straggler another | A round of timers shares one write (`node/round.rs`) |
| Standby deltas, their confirmations, checkpoints and sync markers had frames and writes of their own | On a busy node they wait for the next one |
| Each frame woke the loop, although only the last of a stage lets it continue | The loop waits for the disk alone while its write is outstanding |
| The watchdog woke every 4 ms during turns | Each slice arms and disarms a `timerfd` |

Together they leave 22 frames and 1.8 writes. In three simultaneous runs, the cost per vote was 0.91
(0.84-0.91) of the previous one for `random`, and 0.91 (0.89-0.95) for `distinct`.
