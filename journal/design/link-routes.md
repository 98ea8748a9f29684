# Routes for each peer, and lane counters

Supersedes the mechanism of `compiled-routes.md`. Its reason for keeping the pair counters as the durable truth still holds.

## Problem

- A route's unit was a pair of shards, which has 3 votes on 200 nodes. Below 8 a route cost more than it saved, so 96.5% of the votes were listed there.
- A route had to match a whole chunk. One skipped or rewired vote listed all 4,700 of its record.
- A node sent 1,600 acks a tick, and each lane kept queues of sections and runs at both ends.
- Any shard move dropped every route of every node.

## Design

| Part | File | What it is |
|-|-|-|
| Source route | `outbox/source_route.rs` | A shard's repeated sends, learned message by message. It only grows. |
| Round | `outbox/round.rs` | A chunk matched against it: a sequence number for each pair that is present, and a list of the other deliveries |
| `LinkRoute` | `outbox/link_route.rs` | One peer's share, and an exact copy of that peer's targets with their next sequence numbers |
| `LaneCounters` | `outbox/{lane,peer_lanes}.rs`, `shard/inbound_lane.rs` | Sums of costs. A peer's lanes are one array, and share one queue of parts with a bit for each lane. |
| Fallback | `outbox/{expansion,lane_queue}.rs` | One lane's share of the parts becomes single deliveries |
| Acks | `outbox/pending_acks.rs` | One message for all lanes, which leaves with the next data |

A pair's first delivery opens it, its second is learned, its third binds a target, and the fourth has no tag.

## Options

| Question | Options | Choice |
|-|-|-|
| Who knows a routed delivery's sequence number? | Nobody: it is "the pair's next" after one checked use, with a round number and a sum in every 64th part. Or each target counts. | Each target counts, and the pair's counter is checked as before. The receiver loads that counter anyway. The first option needed four more rules: a second sender after a failover revokes the route, inherited chunks never bind, a binding is checked before its first use, and listed and routed deliveries are kept in order across two paths. It was designed and not built. |
| What notices that the two copies differ? | A round number and a sampled sum, or a checksum in each run | A 16-bit checksum of sequence numbers and message indexes: 2 bytes for 3 votes, and one addition each. A missed round changes it too. A mismatch closes the link, since network input is never asserted, and the simulator fails on it. |
| Is a route installed whole? | Whole, or target by target | Target by target. With 10% of the ticks skipped no chunk has every pair, so a whole installation lacks their sequence numbers. |
| Is the step on the wire? | | No. The outbox does not know which messages are votes, and a shard's actors can be at different steps. |
| When is a route replaced? | When 1/8 has differed for 8 rounds, or when the differences add up to 4 times its size | The second. The first never adopts a small lasting change, and replaces routes in vain for edges that change in every tick, which open their pairs and do not count. |
| What does an ack count? | Sections, or a data message's number and the sum of costs | The second. Neither end then needs an entry for each section. |
| Where do the receiver's lanes live? | In one array for the node, or in each shard | In each shard, which can be lent to another thread. A frame prefetches all eight. |

## Wrong guesses

- "A receiver can decode a section again if it meets an actor that it may not create yet." Decoding advances the targets. A section now has a flag for
  deliveries that open a pair, and only those are read ahead.
- "Rewired edges cost their listing." The outbox and the decoder are under a tenth of the extra cost. The rest is each pair's durable life: it is
  added and closed on three replicas at both ends, and each close committed a record of its own.

## Measurements

Release builds without LTO on a host with a load of 60 to 140 on 32 cores. Equal simultaneous runs differ by up to 20%, so the counters say more than the times.

| `random`, for a node and tick | Listed | Acks | Data frames |
|-|-:|-:|-:|
| 32 nodes of 240 actors, which have the 3 votes for each pair of shards of 200 nodes | 0.05% | 30.9 | 31.3 |
| 8 nodes | 0.07% | 7.6 | 8.3 |
| `distinct`, 4 nodes | 0.05% | 3.9 | 3.2 |
| 4 nodes with 1% or 10% of the ticks skipped, or 10% of mixed sizes | 0.03% | 4.3-4.7 | 3.2-3.6 |
| 4 nodes, `--unaligned` | 0.13% | 10.2 | 9.4 |

When the host splits a round, frames and acks rise together: 75 of each in one run of the first row.

| 4 nodes, CPU for a vote over a simultaneous regular run | Cost | Goal |
|-|-:|-:|
| 1% and 10% skipped, 10% of mixed sizes; once each | None measurable | +10%, +35% |
| `--unaligned`, once | +63% | +60% |
| 1% rewired in each tick, twice. 1.35% are listed, with the closes. | +35%, +23% | +10% |
| 10% rewired, twice. 20% are listed. | +130%, +93% | +35% |

Rewiring misses its goal. By profile the extra time is in `apply_close`, `swap_remove`, `number_deliveries`, `accept_deliveries` and the replicas' apply, and a node
commits 38 to 47 records a round instead of 12.

On 32 nodes the outbox takes 3.4% of all CPU samples, and lanes and decoding at the receiver 4.2%. The total CPU for a vote was not compared with and without these routes.

| Later change | Share of the samples before and after |
|-|-|
| Prefetch the senders of a chunk's messages | `distinct`: matching 4.3% to 2.0% |
| Prefetch a frame's lanes together | 32 nodes: `extend_lane` and `read_section` 2.4% to 1.3%, their callers 0.9% to 1.9%. The second run had 2.3 times the sections. |
| Search the first 32 pairs before the hash index | Not measured alone |
| A busy shard's closes wait for its next record | 1% rewired: 59 to 47 and 42 to 38 records a round, in builds that also differ otherwise |

## What remains

- An actor that sends twice to one pair in each round has both deliveries listed, because the second breaks the target's count. A stride in the binding would route one of them.
- A chunk with under 1/32 of its route's pairs is listed, since a round reads the whole route.
- A lane with any hold is listed as a whole.
- A received close still asks for a commit at once. ([cost-accounting](cost-accounting.md) has since changed that.)

## Checks

`shard/routes/tests.rs` runs an outbox against real receivers through 300 random histories of skips, repeats, refusals, rewiring, moves, resets,
holds, small windows and forgotten routes. They catch nine planted bugs, and unit tests catch three more. The simulator forces expansions and new routes in two
thirds of its seeds.
