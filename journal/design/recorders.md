# Recorders

## Problem

Recording every module's vote needed an `emit` in the handler, cost 60% more CPU, and took the finish from 3.5 to 20 s. The target was 15%.

## Options

| Design | Verdict |
|-|-|
| A raw row that the runtime emits in the step's turn, to a client of the recorder | Built. It inherits exactly-once delivery, storage, snapshots and forks from outputs. |
| One message for a whole stack of actors | Not built: a turn of a stack can fail alone after the handler, which would lose or repeat its row. |
| Rows buffered in the actor's state | Not built: a changed state is journaled too, and a stop would need a flush. |
| Each node writes files | Not built: it needs its own fencing and its own cut for forks. |

A row has its attributes' names, types and shapes. The export therefore never fails on `loss = 0` that becomes a float, or on a resumed run with other attributes.

## Measurements

CPU microseconds for a module's step, on four reserved cores of a busy host, alternating. Both columns of a row have one digest.

| Model | Plain | Vote kept in an attribute | And recorded |
|-|-|-|-|
| 2,000 modules, a call for each | 89.5, 93.3 | | 99.7, 101.3 |
| 6,000 modules, `handle_steps` | 40.0, 38.9 | | 49.7, 49.6 |
| 3,000 modules, `handle_steps`, a later build | 53.3, 51.9 | 55.0, 56.1 | 61.2, 64.7 |

The finish took 2.3-3.0 s against 1.7-2.8 s in the first row, and 7.2-7.6 s against 4.0 s in the second.

I expected 2 to 3 µs for a row, and it is 6 to 9. The profile has no peak: the largest additions are copies (1.6 µs) and the I/O thread's kernel time (0.5 µs). A row is journaled
on two machines as a send, and again when it is parked for the client. So stacks miss the target. What would remove it is a client that reads unparked messages.

## What failed

- A recorded property ran outside the turn, and drew from the process's generator, so equal runs had different rows. An independent test found it. Such a draw now fails the step.
- The newest point of a plot was the mean of the actors that had arrived. Incomplete points are now left out, and the finish waits for the last rows.
- Scaling a plot to the actors' extremes flattened the mean, as a screenshot showed. The range is an option.
