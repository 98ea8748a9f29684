# Replication: one update type, and the table as the promise

## Problem

A shard needs five kinds of copying: the commit stream to its backup, deltas to its standby, catch-up
at a takeover, repair of a returning node, and checkpoints that let the journal be truncated. Written
separately, each would have its own atomicity and fencing bugs.

These choices were made by argument before any code ran, so this entry has no measurements.

## Options and choices

**What is replicated.** Considered:

1. An untyped map of byte segments, with pair counters inside a segment and found by byte diff. It
   is the cleanest layering, but the primary would hold each counter twice (live and last appended),
   and a record would carry about 200 bytes of counters per actor and tick.
2. A typed image whose counters are changed by "increment these indexes" operations. One byte per
   receipt, three bytes for a whole multicast, and one copy of each counter.

Chose 2. User state is still diffed as bytes.

**One update type.** A record, a delta, a full copy and a checkpoint are all "operations from
position A to position B". Each actor and chunk stores the index that last changed it, so any replica
can build a delta from any ancestor. Nobody tracks the standby's position durably, there are no
tombstones (a delta lists the chunks to keep), and the primary retains no log for its backup: after
a link reset it probes and sends a delta.

A first idea was a fuzzy checkpoint interleaved with records, with replay skipping operations on
actors not yet copied. It was dropped for a frozen snapshot made of shared buffers, which needs no
special replay rule.

**Fencing.** A separate promised epoch per replica does not survive an old disk. Here the node's
table is the promise, it is journaled before a probe is answered, and a restarted node acts for no
shard until a table contains its new random incarnation. That table is newer than anything that the
previous run saw, whatever the disk says.

**Node id is disk id.** An empty or damaged disk is simply a node that was never complete for any
shard and never voted. That removes the "is this replica intact" state from both protocols. The cost
is that one flipped bit re-replicates the whole node.

**The primary is always a complete replica.** Allowing any node to be primary would need a seal from
an old replica before it could start. Moves instead go standby, backup, primary, so a move is two
ordinary takeovers.

**Reports are state, not requests.** A node derives one report (join, suspects, completed shards)
from its current state and repeats it to all controller members until the table empties it. There are
no request ids, retries or leader hints, and a new leader already holds the reports.

**A gap halts at once.** Rewinding a lane on a gap cannot help, since a lane always opens at its first
unacknowledged delivery. The receiver reports the gap and withholds the ack.
