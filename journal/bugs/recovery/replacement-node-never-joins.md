# A node with a new disk never joined a cluster of two

**Found by** a tester, which was a model, in 53,000 unused simulator seeds: 43000237 with `--checkpoints`, on `606d2c2`.

**Symptom.** One of two machines had a new disk. The other recorded the loss and started a generation, and then nothing happened.

**Cause.** The survivor dialed the lost voter's address on every tick. The new node took each such connection for a link, and dropped the
one that it had. The survivor read the other node id and closed the connection a millisecond later. A node without a table dials a seed
only if it has no link to it, and its ticks fell into that millisecond every time.

**Wrong guesses.** The report blamed the new generation, and the first reading of the trace a half-open connection. A log of every
connection showed the loop. `../../design/commit-evidence.md` had met the displaced link before, and had only worked around it.

**Fix.** A handshake names the node that was dialed. Any other node leaves its link alone. The field is part of wire version 3.

**Test.** `dial_for_a_replaced_node_neither_opens_nor_replaces_a_link`. The seed replays only on `606d2c2`, where it passes once the new node ignores those dials.
