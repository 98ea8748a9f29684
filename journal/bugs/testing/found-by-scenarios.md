# Bugs found by scenarios

Step actors, pacing, patches, holds and pair reclamation were written before anything exercised them.
The random workload, once extended to them, found no lost, repeated or reordered message. Two bugs
came from reading `shard/reclamation.rs` for cases to script, and each test was seen to fail before
its fix. Tests are in `crates/seqmail-sim/tests/scenarios`.

## Bugs

**A reused pair got light senders refused.** A sender closes an idle pair once its messages are
acknowledged, which includes parked. If it then sent again while they still waited behind a slow actor,
the new numbers did not follow the old ones, so the receiver held the recipient: every sender on that
node was refused until the backlog was empty. The light senders that pauses exist to protect are exactly
the ones whose pairs go idle. The receiver now renumbers the waiting messages to end just below the new
life, and rewrites their parked chunks in the same record. Holding only the one pair was rejected: it
still refuses the light sender. Test: `light_sender_to_a_hot_actor_is_not_refused`.

**A takeover leaked the receiving end of a closed pair.** A close that had to wait for parked messages
was acknowledged and kept only in memory. Its sender never repeats it, so after a takeover the counter
stayed for good. The close is now parked too. Withholding its acknowledgement was rejected, since that
stalls the lane. Test: `pair_that_is_closed_while_its_message_waits_is_reclaimed_after_a_takeover`.

## Changes to the checkers

**Pair counts.** When reclamation arrived, the final comparison of every pair's counters became a
comparison of each actor's totals, plus its pairs with clients. That was weaker: two ends of a pair
could disagree, with no effect until a message that the run never sent. Reclaimed counters cannot be
compared, so each run now ends with one more message on every pair that it has ever used.

**The inbox bound** failed in 6 of 4,000 seeds once there were step actors. Their votes are parked
beyond `shard_inbox_bytes` on purpose, since a returned vote could be the one that the step waits for.
Shards with step actors got a term that grew with each fault or table change. That fitted the check to a
bug, and both are gone (`../../design/step-actors.md`).

**A false alarm** in 2 of 19,000 seeds: the administrator sat idle while every node that it knew was
destroyed. It was given the address of each added node. That was a wrong guess: the client was at
fault (`found-by-simulation.md`), and the change is reverted.

## Planted bugs

`scripts/planted-bugs` first caught 18 of 22 within 1,000 seeds.

| Missed | Why | Change | Caught by seed |
|-|-|-|-|
| Release before the controller's compare-and-swap | A takeover also probes the unrecorded backup, so a loss needs two more faults | `Durability` requires the payload on a pair that a table records | 0 |
| Pair recorded on an earlier epoch's report | A loss needs the primary to die within the catch-up | `Placement` requires a floor in the recorded epoch | 0 |
| Acknowledgement of an old lane | Rare: a move, then a crash of the receiver | None. Later protocol commits shifted the draws. | 58, then 114 |
| No epoch check | Checks of the sender's role and of each update's base hide it | The patch also removes the role check | 2,138 |

With all 23 patches, 20 are caught within 100 seeds. The third that is not is the missing reclamation
fence, at seed 363. The epoch check alone was never shown to be necessary.

## Coverage

Measured with `-C instrument-coverage` over seeds 0 to 999, before the batched data path was merged.
Every line of `shard/{flow,pacing,steps,parking,mailbox}.rs`, `outbox/flow.rs` and `image/state.rs` ran.
`shard/reclamation.rs` missed one arm, for an unparked message of a closed pair, which should not exist.
`shard/delivery.rs` missed only the report of a sequence gap, which needs a fault beyond the guarantee
and now has a scenario. No seed has a delta above 16 MiB or malformed patches.

## Limits that remain

- Held messages beyond `shard_outbox_bytes` refuse all sends of their shard (`../../design/flow-control.md`). One turn can
  exceed a tiny outbox, so the random isolation check asks for a new send to be accepted only with the default.
- Past its parking quota, a recipient is held for all senders of a node, light ones included.
