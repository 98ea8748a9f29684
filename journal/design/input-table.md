# Input rows and vote planes

Supersedes the sorted delivery batches of `cost-per-vote.md`, and the spill that `data-path-interfaces.md` foresees.

## Problem

A mailbox referred into cold frames. Each vote was staged, sorted by recipient, parsed twice and read at a random address, and a step then
searched and reordered its envelopes. On 200 nodes that cost 270 ns of a vote's 2,847, apart from the handlers' cache misses. Frames could not be
borrowed either, since every mailbox kept its frame.

## Design

| Part | File | What it does |
|-|-|-|
| Staging | `shard/staging.rs` | While a frame is in the cache, streams each message to its recipient's row, and lists its sender, number and step. It reads a 4-byte cursor for each recipient, and decides nothing. |
| Rows | `shard/input_table.rs` | 2 KiB blocks of one arena. An actor gets a row once a record has three of its receipts, and loses it after an idle sweep. |
| Accepting | `shard/delivery.rs` | Once for each round, checks each pair's counter, without a sort and without reading a message |
| Planes | `shard/steps/planes.rs` | Vote `d` of a pair is at the pair's index in plane `d`. A regular vote is checked with one comparison, and a step takes the front plane. |
| Spill | `shard/inputs.rs` | `open_mailbox` appends the planes to the mailbox. It moves no bytes. The planes open again after the next regular step. |

A turn gets a copy of its row's messages, in its own order. Nothing is lent, so a turn can be abandoned, parked or outlive its shard, and the
equal-sized votes of a step or a batch are one array with a constant stride.

## Options

| Question | Options | Choice |
|-|-|-|
| Where does a message go? | A fixed slot for each pair, as in the prototype, or the end of a row | The row. A slot needs a layout, a binding from each route, and a fallback for bursts, hubs, mixed sizes, and listed or rewired pairs. A row needs none. Fixed slots were not built. An ordinary actor therefore keeps a 12-byte envelope for each message, and its pair order never leaves the mailbox. |
| Who checks the pair? | The route, by its rounds and a sampled sum, or each delivery | Each delivery, at about 25 ns and 17 for loading the actors. Pending counts stay exact, so flow control, reclamation and monitoring need no spill, and no route can cause a loss. |
| When? | At the frame's arrival, or once for each round | For each round. A frame has one vote for each recipient, and would load about 15 lines for it. Three or four passes for a step cost 45 ns, and one costs 17. |
| When is a section acknowledged? | By a watermark for the shard, or by references | References, as before. A watermark lets one slow actor stop all of the shard's lanes. |
| Which frames use rows? | All; by the recipients for each payload; only borrowed ones | Only borrowed ones. See below. |

## Measurements

Xeon at 2.8 GHz, with a load of 50 to 130 on 32 cores, so equal runs differ by 10%. Compared runs were simultaneous and verified.

A microbenchmark on cold memory, in ns for a 208-byte message:

| Write | | Read, with 29 of work | |
|-|-:|-|-:|
| Row, ordinary stores | 70 | At random in frames, prefetched | 52 to 56 |
| The same, prefetched | 38 | Row, prefetched at once, then copied | 57 |
| Row, 16-byte streaming stores | 25 | Row, copied without a prefetch | 60 |
| Row, 64-byte streaming stores | 15 | Row, prefetched by the previous handler, then copied | 39 |
| Copy of the frame | 35 | The same without the copy | 36 |

Each part by itself, switched off in one binary. CPU ns a vote:

| Part | Case | Off | On |
|-|-|-|-|
| Rows | `random`, 64 nodes of 1,000 actors | 2,765 | 2,653 |
| Rows | `random`, 32 nodes of 750 | 1,832, 1,422, 1,252, 1,284 | 1,792, 1,493, 1,289, 1,273 |
| Rows, from frames with their own buffers | `random`, 8 nodes | 1,164, 1,116 | 1,178, 1,126 |
| The same | `lock-step`, 8 nodes | 1,044, 1,010, 1,017 | 1,082, 1,116, 1,130 |
| The same | `distinct`, 8 nodes | 3,638 | 3,795 |
| Planes | `lock-step`, 8 nodes: the samples of accepting | 79 | 34 |
| No parking of delayed votes | `lock-step`, 4 nodes, delay 4, 3 steps a second; two builds | 2,539, and 478 journal bytes | 1,007, and 64 |

In the 64-node profile, rows add 42 ns of staging and streaming, and save 57 of copies and prefetch stalls. The whole receive stage is 115 ns there.
The planes' gain did not show in the total. Neither was measured alone on 200 nodes.

## Wrong guesses

- **"Rows gain 20%."** They did in the prototype, on slower memory. Here they gain at most 4%, and only where most payloads have one recipient on the node.
  A frame above 128 KiB is copied to a buffer of its own before the core sees it. It is then cold, and a second copy costs as much as the turn's
  read, so its messages now stay there. At 1,500 actors a node, rows thus start at about 50 nodes. Borrowing frames of up to 1 MiB did not help (3,947).
- **"Prefetch the next actor's row."** A hundred prefetches in a series only wait for each other. The handler now loads one message of the next turn for each that it takes.
- **"The sections' costs tell how many recipients share a payload."** A route charges each message to one lane. That rule was dropped for the simpler one above.
- **"Votes in planes are young, and so are never parked."** With a delay they are always several steps old. After the first was parked, its actor's limit fell to 500 ms,
  and all later ones were parked too. They are now exempt while the actor steps and no lane is full.

## Evidence

Half of the simulator's seeds spill all planes and close all rows at random polls. The summary of a run counts the messages in rows and the steps from planes, and the
seed tests require both. The checkers catch the planted bugs `SpillReversesPlanes` and `VoteOvertakesPlanes`.
