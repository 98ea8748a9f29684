# The dense path's first build saves no CPU

Measured at `1b834cc4`, which has routes for each peer, input rows and vote planes, pending increments, pooled frames, two witnesses, the schedule of rounds and placement by speed.
`b49ea67` and that commit alternated three times on an otherwise idle 32-core machine, with a 3 s window. Every run was verified.

| CPU for a vote over the reference, each run | `b49ea67` | `1b834cc4` | Target |
|-|-|-|-:|
| `random`, 8 nodes | 3.81, 2.85, 3.07 | 3.58, 3.41, 3.24 | 1.7 |
| `lock-step`, 8 nodes | 4.53, 4.43, 4.21 | 5.62, 4.94, 5.17 | 2.0 |
| `sheet`, 8 nodes | 3.94, 3.73, 3.81 | 4.35, 4.48, 4.25 | 2.6 |
| `distinct`, 8 nodes | 2.01, 1.95, 2.00 | 2.12, 2.23, 2.13 | 1.4 |
| `random`, 200 dilated nodes, one run | 2.41, on another host | 2.46 | 1.4 |

| Other figures | `b49ea67` | `1b834cc4` | Target |
|-|-|-|-:|
| Steps a second over the reference's, 20 nodes under replayed noise | 0.36, 0.45, 0.41 | 0.49, 0.41, 0.34 | 1.0 |
| Peak memory of a node, `random`, MiB | 259 to 271 | 161 to 162 | 128 |

So the build is 7 to 17% more costly on 8 nodes by the medians, and equal on 200.

## The counters are met

| For each node and tick on 200 nodes | Before | After |
|-|-:|-:|
| Deliveries that use a route | 3.4% | 99.99% |
| Acks | 1,600 | 222 |
| Floor bytes | 55,000 | 65 |
| Journal writes | 3.3 | 2.3 |
| Frames | 230 | 239 |

The same run had 92 flushes and 14 arrival passes a tick.

## Wrong guesses

- **That the counters stand for the cost.** The host was too busy to time anything during the build, so each part was judged by its counter. Every counter passed.
- **That the safer variant of each part would keep its gain.** The prototype's gain came from what it does not do for each vote. This build still checks each delivery's pair, writes an
  envelope for it, stages it and counts its section's references, and it added a copy into a row. The prototype's fixed slot for each pair exists only for step votes.
- **That the parts add up without the last one.** `run_round` and its reused record buffer were not built, because turn logic is 2% of a profile. So each turn takes the general path,
  with its cache misses on votes, rows, pairs and state. Removing stages from that path had already been shown to stop at 2.85.

A profile of `lock-step` on 8 nodes is flat. Accepting, staging and delivering take 12% of the samples and `memmove` 6%, the handler 5%, and no other function of the core has 2%.

## Next

Build the missing half as one piece: an installed route that names fixed slots and needs no check for each delivery, and a round that reads rows and writes its record without the general turn.
Judge it by time on an idle host, stage by stage beside the prototype, and delete the rows if they do not pay.
