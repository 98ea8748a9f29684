# The second copy of a distinct payload: the sender's backup, or its receiver

## Problem

A payload that only one actor gets crosses the network twice: to the sender's backup, and after the commit
to its receiver. At 375,000 votes/s that is about 175 MB/s a machine, and a two-core machine carried 130.
TLS and TCP are also the largest term of the CPU cost of `distinct`. If the receiver's journal were the
second copy, the payload would cross once. But a commit would then wait for many peers.

## The alternative

Commit `06a1ddf`, about 1,100 lines, in the history and not in the tree. The baseline is `9a4106f`.

```text
seal -> own journal ----------------------> manifest -> backup's fsync -> commit -> lanes send offsets
     -> shares -> each holder's fsync -> ack
```

- **Staging.** A record's outbox chunk is divided into one *share* for each receiving node, its *holder*.
  A holder journals its share unread and acknowledges the fsync. A node's shards share one frame per holder.
  Only chunks of 16 KiB or more without a multicast are staged, so a quiet cluster keeps its latency.
- **Output commit.** A share reaches no mailbox. After the commit, lanes run as before, with their windows,
  acks and deduplication, but a section refers to offsets in the staged buffer. After a link reset or a new
  lane target, lanes send the payloads themselves. A stale primary can stage, and never release.
- **Manifest.** The backup gets the record with a list of holders in place of the chunk. Deliveries to the
  primary's own machine stay inline.
- **A slow holder.** Once half of the holders have answered, the rest get as long again and at least 25 ms,
  200 ms in all at most. A missing share then goes to the backup inline, and that holder gets no more until
  it has answered. So one slow peer delays unrelated traffic once per episode, by that timeout.
- **Loss of a holder.** On a link reset, an eviction or a drain, the primary sends the backup each affected
  chunk whole. It does the same for a chunk older than 2 s, so a stuck lane does not pin other journals.
- **Loss of the sender.** The new primary rebuilds each chunk from all its holders, or gets it whole from a
  replica that has it. Its first record stores all inherited chunks whole.
- **Power loss.** Shares are replayed from the journal. The machine that never returns is either the old
  primary, and then the holders have everything, or a holder, and then the old primary has.
- **Release.** Each share carries its shard's floor, below which every manifest's removal has committed.
  A holder asks for the floor of a share that is older than 500 ms.

### The manifest must come last

The obvious protocol sends the shares and the manifest in parallel. It was rejected before it was built. A
takeover keeps the backup's whole tail, and an image has no undo. The backup could hold a record whose share
never arrived, and could not tell that from a committed share that was lost. So the manifest waits for the
holders, which costs a second round trip and fsync.

It must also wait for the primary's own fsync. Otherwise a power loss takes the primary's copy, a holder never
returns, and the backup is left with a manifest of payloads that exist nowhere.

### Simulation

Seeds 0..6000 pass (95,000 simulated seconds, 103,000 faults), with every unicast chunk staged. One check had
to be **relaxed**: a released payload must be on two machines of which one is a recorded replica, not both.

| Planted bug | Seeds of 0..800 that fail |
|-|-:|
| The manifest does not wait for the holders | 649 |
| Recovery does not replay shares | 89 |
| The manifest does not wait for the primary's own fsync | 1 |

8 of the 57 scripted scenarios fail, and were left so. Six assert on which disk or in which message a payload
is. In `acknowledgement_is_in_flight_while_the_sender_gains_or_loses_a_shard` a takeover does not finish. The
scenario blocks the link from a receiver to the new primary, so the likely cause is that it waits for a share.
`lane_within_a_node_waits_for_the_table_that_a_close_requires` misses its situation, for a reason not found.

### Not built

- Shares bypass the lanes' windows. Only their age and the sender's outbox limit bound a holder's memory.
- A share that no holder has leaves its shard `recovering` for ever, and not `stopped` with an error.
- A takeover cannot get a share by way of a third node.
- `redundant` does not wait for the repair after a holder's loss, and a drain does not wait for its shares.
- The new decoders have no fuzz target, and the real-process fault harness was not run.

## Cost

An otherwise idle 32-vCPU AMD EPYC virtual machine, loopback with TLS, 4 s windows. The two commits ran
alternately, three times. Every run was verified, and none refused a vote. *Link* is the payload bytes for one
peer in one tick. 1,500 actors a machine make 155 KB on 50 machines, and 39 KB on 200. Frames are per node and
second, and with the bytes they are medians.

```sh
benchmarks/compare.py --binary target/release/seqmail --duration 4 \
    "--profile distinct --warmup 2 --nodes 24 --actors 18000 --data-dir /dev/shm"    # at either commit
```

| Nodes, actors | Link | Copy at | CPU ns per vote | Ratio | Network B/vote | Disk B/vote | Frames | p50, ms | p99, ms |
|-|-:|-|-:|-:|-:|-:|-:|-:|-:|
| 8, 12,000, tmpfs | 970 KB | Backup | 1,933 / 1,991 / 1,984 | | 472 | 659 | 489 | 58-60 | 154 / 152 / 160 |
| | | Receiver | 1,599 / 1,568 / 1,409 | 0.79 | 293 | 613 | 433 | 49-53 | 117 / 114 / 93 |
| 8, 6,000 | 485 KB | Backup | 1,513 / 1,559 / 1,600 | | 452 | 563 | 376 | 36-37 | 50 / 51 / 52 |
| | | Receiver | 1,382 / 1,454 / 1,246 | 0.89 | 272 | 547 | 421 | 34-36 | 57 / 73 / 56 |
| 24, 18,000, tmpfs | 162 KB | Backup | 5,668 / 2,846 / 2,763 | | 470 | 564 | 814 | 45-991 | 2,032 / 83 / 74 |
| | | Receiver | 2,143 / 2,250 / 2,125 | 0.75 | 274 | 546 | 954 | 41-42 | 71 / 78 / 75 |
| 24, 6,000 | 54 KB | Backup | 2,365 / 2,549 / 2,442 | | 490 | 527 | 698 | 30-34 | 44 / 48 / 48 |
| | | Receiver | 2,466 / 2,535 / 2,349 | 1.01 | 296 | 529 | 978 | 37-40 | 50 / 54 / 49 |
| 64, 6,000 | 8 KB | Backup | 5,724 / 6,831 / 5,840 | | 503 | 529 | 1,679 | 34-42 | 50 / 65 / 49 |
| | | Receiver | 7,625 / 8,314 / 8,552 | 1.42 | 309 | 535 | 3,026 | 47-54 | 64 / 74 / 81 |
| 8, 4,500, `skewed` | | Backup | 1,376 / 1,704 / 1,511 | | 444 | 524 | 383 | 32-36 | 51 / 55 / 51 |
| | | Receiver | 1,324 / 1,453 / 1,445 | 0.96 | 266 | 515 | 462 | 33-36 | 50 / 60 / 51 |

Network bytes fall by 38-42%, not by half: records, standby deltas and a second set of delivery tags remain.
The shares and their acks add up to about two frames per link and tick. **CPU cost breaks even near 50 KB per link and
tick.** The baseline's first run on 24 nodes fell behind, for a reason not known.

## Faults

24 nodes, 6,000 actors, tmpfs. *Slow* is SIGSTOP for 210 ms of every 510 ms, which is too short for an eviction.

| One node is | Copy at | Network B/vote | p50, ms | p90, ms | p99, ms | `max_stall_ms` |
|-|-|-:|-:|-:|-:|-:|
| Slow | Backup | 507-511 | 19-20 | 30-33 | 182 / 209 / 201 | 332 / 345 / 327 |
| | Receiver | 306-324 | 29-31 | 43-44 | 223 / 201 / 193 | 339 / 334 / 337 |
| Paused for 4 s | Backup | 488-489 | 19-20 | 27-29 | 541 / 557 / 541 | 957 / 967 / 1,016 |
| | Receiver | 309-314 | 29 | 35-38 | 664 / 598 / 582 | 1,090 / 1,031 / 1,015 |
| Killed | Backup | 471-478 | 20-22 | 27-31 | 37 / 41 / 38 | 235 / 239 / 242 |
| | Receiver | 288-293 | 28-30 | 36-37 | 51 / 54 / 51 | 248 / 247 / 246 |

The feared cost, a commit that waits for the slowest peer, hardly shows. The second round adds 8-10 ms at
p50 here, and a slow peer a few more at p90. The takeover's fetch is not visible after a kill.

The real cost is the second fault. Two of 24 machines were killed at once, in four arbitrary pairs,
with 1,200 actors and one run each on a busy machine. A failed run gave up after 6 s.

| Pairs | Copy at the backup | Copy at the receiver |
|-|-|-|
| Two that held no shard's primary and backup | Verified, stalls of 190 and 253 ms | Shards stay `recovering` |
| Two that did | One shard stops | That shard stops, and others stay `recovering` |

A node is paired with at most about 16 others as primary and backup, so the loss of a second machine destroys
data in about 8% of cases on 200 machines. With receivers as holders **any** two machines can, and more shards
are affected. Both are beyond the guarantee of one machine. Likewise a takeover needs an answer from every
holder, so one paused peer or one broken link holds it up, against the isolation invariant.

## Decision

Keep the sender's backup. The receiver's copy is the faster design for large volumes of distinct payloads: 21-25%
less CPU at the two highest loads, and about 105 MB/s a machine at 375,000 votes/s, which is under the 130 that two
cores carried. On 50 such machines it was slower than its baseline (`lab-scale.md`). It gains nothing on multicasts, which are the main job, gains
no CPU at the link volume of 200 machines, and costs 42% more on thin links. And it gives up two properties that
no benchmark shows: most double faults lose nothing, and a takeover involves three machines.

Reconsider it as an option for up to about 100 machines whose distinct payloads fill the network, once the list
under "Not built" is done.
