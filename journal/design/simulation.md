# The in-process runner

## Problem

`breakpoint()` failed a launch, a notebook's classes were refused, and a unit test needed mocks. A runner with its own step rules would drift from the cluster's.

## Options

| Design | Verdict |
|-|-|
| Mailboxes and steps in Python | Rejected: a second copy of vote numbering, pacing and reductions |
| One `ShardHost` with a new API | Rejected: sends, cuts, limits and restores would each need a second driver |
| `seqmail-sim`'s `World` | Rejected: it owns its workload and its clients, and is not part of the product |
| Two real nodes in memory, behind the ordinary `Client`, whose waits poll them | Built. Step control, hooks, checkpoints, exports and the finish are the code of `launch`. |

An input hook blocks when it is ahead of the step limit, so it runs as a coroutine on a thread. Timeouts count simulated time, so a pause in a debugger ends none.
The first failed turn holds all turns. Otherwise the runtime's retries would hit a breakpoint three times, and every read would raise another actor's exception.

`debug` restores one actor with its queued messages into the same cluster, with stubs for its senders.

## Measurements

The learning model gives the cluster's digests: 2,000 modules at 73 µs a step, and 6,000 stacked ones at 39 µs. A model of 12 actors starts in 0.14 s, and advances a step in 7 ms.

## What failed

- My own short finish accepted surplus input and stray contributions, which `launch` refuses. Both now call `reach_final_cut`.
- Running `on_start` again from a checkpoint gave wrong results without an error, since its reads are recorded only in a run directory. An independent test found it, and it is refused.
