# The test of steps with full buffers measured noise

`steps_with_full_buffers_wait_for_commits_and_for_no_timeout` limited the mean of 10 steps to 100 ms, for 16 seeds. After unrelated changes
had shifted the random draws, seed 9 took 103.7 ms.

| Outbox of one message, 100 seeds | Median | Highest four |
|-|-:|-|
| `b49ea67` | 50 ms | 83, 84, 89, 96 |
| With the rules for creations, histories and votes | 55 ms | 84, 86, 90, 103 |

A single step takes 10 to 200 ms on both, so the limit lay in the tail of the mean. The difference of the medians is about two standard errors, and was not traced.
The test now takes the mean of 40 steps, which is 41 to 74 ms for the same 16 seeds, and its limit is 85 ms.
