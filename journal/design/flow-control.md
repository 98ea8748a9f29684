# Flow control

All figures are from one 32-core virtual machine with one disk, shared with other jobs at a load average
of 15 to 50. `bench` stands for `seqmail bench`, and every run quoted was verified.

## Problem

A lane has one cumulative acknowledgement, so one unhandled message would stop it for a whole shard. Per-pair
acknowledgements or credits would cost memory for each of 7.5 million pairs.

## Design

Nothing is kept per pair until an actor is slow. Then three stages apply, each only if the last is not enough.

| Stage | Why |
|-|-|
| Park the message in the recipient's journal | It frees the lane. It doubles the bytes, so an ordinary backlog is never parked. |
| Pause single pairs | Pausing the whole actor would let the heaviest senders refill it first. A pair with two messages or fewer is never paused, so every sender progresses. |
| Return messages to their senders | The inbox is bounded, and accepted messages are still arriving. |

Pacing checks for room before a turn and then refuses nothing in it. Reserving bytes would need the size of
sends that have not been computed yet. So a buffer can overshoot by one turn's sends for each running turn.

## Slow actors

8 nodes at lab density; each of 8 slow actors blocks 20 ms per vote. No vote between healthy actors was refused
in any run.

| `bench` with | Load average | Healthy p99 (ms) | Refused to slow actors | Largest node's memory (MiB) |
|-|-:|-:|-:|-|
| `--duration 10`, no slow actors | 27, 44, 51 | 93, 78, 80 | | 85 to 107 |
| `--slow-actors 8 --duration 30` | 28 | 85 | 46,005 | 95 to 97 from 18 s on |
| `--slow-actors 8 --duration 10 --warmup 6` | 46, 52 | 89, 100 | 21,170, 21,100 | 129, 120 |
| `--slow-actors 8 --duration 20 --fault kill@10` | 23, 37 | 75, 209 | 29,718, 29,080 | 95, 137 |

A slow actor can take a fifth of what it is offered. The worst sender had 17 to 23% accepted, so the shares are
close to equal. The 209 ms run was not repeated on a quiet machine.

## Many stalled actors

`tests/scenarios/isolation.rs` in the simulator divides the default buffers by 1,024, and floods suspended actors
with about one outbox each. At full size that is a dispatcher that sends large jobs to stuck workers.

| Weakness | Before | Verdict |
|-|-|-|
| Held messages count against the sender's outbox | One flood got a send to a healthy actor refused. After 24, all 50 sends of a burst were. | Fixed: held messages leave an eighth of the outbox free. |
| Stalled actors fill their shard's inbox | With eight, a neighbor in a 5 s turn was held, and its sender had 3 refusals in 8 sends. | Fixed: large backlogs stop at three quarters, and a mailbox is parked in part if it would pass that. |
| Past the parking quota, a light sender is refused too | Reproduced | Kept. It concerns only sends to the slow actor, and the retry is delivered. An allowance for every sender would make the inbox grow with their number. |

Exempting held messages altogether was rejected: each stalled actor could then take another whole outbox. The
reserve is smaller than a parking quota, so a flood that passes through it is parked by its recipient instead,
while that inbox has room. Held bytes are counted by whole chunks, since the outbox is, and one held delivery
keeps a chunk until it is compacted.

## Hot actors

Each run kills the machine with the most CPU time during a burst.

| `bench --profile skewed` with | Refused | Worst share to the hottest actor | p99 (ms) | Stall (ms) |
|-|-:|-:|-:|-:|
| `--actors 3000 --duration 12 --fault kill@6.8:busiest` | 0 | 100% | 68 | 266 |
| `--nodes 4 --actors 6000 --duration 10 --fault kill@6.8:busiest` | 0 | 100% | 1,491 | 808 |
| `--actors 3000 --duration 20 --slow-actors 1 --slow-delay 500 --fault kill@9.8:busiest` | 193,325, all to the slow actor | 13% | 500 | 849 |
| `--duration 12 --fault kill@6.8:busiest` (8 nodes, 12,000 actors) | 2.9 million | 27% | 62,915 | 63,540 |

The first attempt to test starvation failed: a hot actor with a cheap handler is never paused. `--slow-actors`
therefore picks the hottest actors in this profile.

**The last row is a collapse.** It offers about 1.8 GB/s of journal writes to one disk that delivered about 1.
Throughput did not level off at the disk's limit but fell to 0.5 million votes/s, at 1,950 bytes on disk per
vote against 529 in the first row, and one node reached 8.3 GB. The likely cause is that a backlog is written
again: into checkpoints, standby deltas and the inbox. The run predates the rule that an actor which only waits
for its turn is not parked, and was not repeated.

## Cycles

`cargo test -p seqmail-cli --test amplifying_cycles` doubles every message around cycles of actors, some slow,
half paced and half retrying, on four processes. It restarts one, pauses one, restarts all and kills one.

| All seven buffer limits | Messages | Refusals |
|-:|-:|-:|
| 1 and 200 bytes, one run each | 3,060 in each | 1,412 in one, 3,256 in the other |

Both drained in order at the first attempt.
