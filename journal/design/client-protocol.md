# The client's half of the protocol

A name's accepted sends are numbered 1, 2, 3 across all recipients, and a node ignores a batch that
does not start at the next number. That makes retries idempotent with one counter. The difficulty is
that a refused send consumes no number, so every later send changes its number.

## Renumbering safely

The danger is a batch with old numbers that meets a counter which has since advanced to match it.

- On one connection it cannot happen. Every discarded batch starts above the refused number, the
  counter stays there until the renumbered batch arrives, and that batch is behind them.
- Across connections, `SessionOpened` commits first, and from then on no earlier connection's send is
  accepted. The client transmits nothing until it has that response.
- A refusal that was lost with its connection never happened: the client sees only the accepted count,
  and sends the rest again.

`Accepted` and `Refused` name no session. Sharing the node's connection with reads would have made
correctness depend on the order in which a node releases the deferred responses of two sessions. Each
opened session gets its own connection instead, at the cost of one TLS handshake for each failover. It
also keeps reads from queueing behind 8 MiB of sends.

## A caller that has not looked yet

Refusing the queued sends of the pair is not enough. A caller that pipelines 1 to 100 and only then
waits could have 5 to 60 refused and 61 accepted, because 61 started after the refusal had arrived.

| Option | Problem |
|-|-|
| Refuse only what is queued | The gap above. With the block removed, `pairs_have_no_gap_or_duplicate` fails. |
| Block the recipient until an explicit reset call | A plain `send` in a retry loop would need a second call. |
| Block until `wait` returns the *first* refusal | Dropping that `PendingSend` blocks the pair forever. |
| **Block until `wait` returns any refusal of the current run** | Chosen. A caller that waits out of order must go back by itself. |

The block remembers the id of its first send. Otherwise waiting on a leftover from an earlier run of
refusals would lift a newer block that the caller has not seen.

## The cost of a refusal

A refusal discards everything in flight. With 36,000 queued sends to different actors of an unplaced
group, finding the refusals one by one would take 36,000 commits, each with up to 8 MiB sent again.
Two rules bound this. Both come from that arithmetic, and were not measured.

- An error that names a shard or a group, or the sender's outbox, refuses all queued sends that it covers.
- The window restarts at 16 KiB after a refusal and grows by each accepted byte.

The first has a price: one `OutboxFull` refuses the whole queue. In the benchmark with 300,000 new
actors, where the client outruns the handlers, seven runs refused between 0 and 133,000 of 3 million
sends. Slowing such a sender needs a credit from the node, which the protocol does not have.

## Batching

A partial batch is transmitted only while fewer than 8 batches are unanswered. A lone send leaves at
once, and a fast caller's batches grow with the commit time. Three alternating runs of
`cargo bench -p seqmail --bench client` on a busy shared machine, in thousands of accepted sends a second:

| Recipients | Limit of 8 | No limit |
|-|-|-|
| 1,000 | 770, 678, 733 | 773, 719, 703 |
| 300,000 | 615, 568, 565 | 461, 527, 504 |

The limit was expected to matter in both cases. With 1,000 recipients it makes no measurable difference.

## Finding the new primary

Nodes push nothing to clients, so failover follows polling, not a timeout on the connection.

| State | Polling |
|-|-|
| An operation has made no progress for 50 ms | One node every 20 ms: a controller member, and every fourth time any node |
| An idle named client | Its primary every 250 ms, and a controller member every 500 ms |
| An idle anonymous client | None |

The idle poll of a second node exists because a primary that is cut off from the cluster still answers
the client, with its old table. A client that only waits for outputs would never leave it.

A silent connection is closed after 2 s, only to replace half-open ones. That timeout doubles each time
it fires, because a 128 MiB state on a slow link looks like silence and would otherwise never arrive.

## Backpressure

A client that pipelined to 300,000 new actors had up to 1.7% of its sends refused with `OutboxFull`, so
every caller needed a retry loop. Waiting on the node was rejected: it would have to buffer the batch, or
stop reading the socket that also carries acknowledgements. Retrying at the head of the client's queue
would stall every recipient behind one slow actor. The client instead moves the affected sends aside, per
recipient, and queues them again after 20 ms. The protocol is unchanged. Three runs of the same
benchmark, on a busier machine, then refused nothing.

## Replies

Taking "the next message from the actor" at the time of the call hands a redelivered or late reply to
the wrong request, and lets two threads swap replies. The second design queued requests per actor in
order of acceptance. That was wrong too: one skipped reply shifted every later one, an `emit` from the
same actor was taken for a reply, and so was a reply to the name's previous client.

A request now carries a `ReplyTo` handle with a 128-bit id, and `Context::reply` puts a fixed 128-bit
marker and that id before the value. The nodes know nothing about it.

| Option | Why not |
|-|-|
| The id alone, without a marker | A restarted client could not tell its predecessor's replies from outputs, and `receive` would return them with the header. |
| A tag on every message to a client | It changes the stored form of raw `[u8]` outputs, and costs every `emit` a copy. |
| A second inbox for replies | A second session, connection and fencing step for each client. |
| Passing orphaned replies to `receive` | A client that only makes requests would never acknowledge them, and would stall after 4 MiB. |

## Stale tables and graphs

A graph's map changes the shard of its keys, once. Three things had to follow it:

- Reads in flight are split again when a table with a new graph arrives.
- `place_graph` first returned when any node showed the map. The client's own primary could then still
  refuse the next send, so it now waits for every reachable node.
- Primaries do not answer for a group without a map, so a read before `place_graph` timed out after 30 s
  with no cause. It now asks all nodes, and fails by name.
