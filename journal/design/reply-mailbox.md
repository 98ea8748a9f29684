# Replies have their own mailbox

Replies were durable messages to the client's name, in one stream with its outputs. They waited behind unacknowledged outputs, and those to a client that had exited
[stopped their senders](../bugs/clients/replies-to-closed-client-stop-model.md). The options were compared by reasoning, and only the last was built.

| Option | Result |
|-|-|
| Stream replies past the window | Receipts are cumulative for each pair, so replies behind one output still fill the backlog |
| Also cut stored replies to their header | Chunks must be rewritten, and 250,000 requests still fill it |
| A second name with its own connection | A request depends on two shards, and a fenced client could take that name from its successor |
| A second actor in the name's shard, on the same connection | Chosen |

The mailbox's key is the first one near the name's that has the same shard. It travels in the upper half of the request's id, so stored handles keep their layout.
Replies still commit, and so survive a failover. They no longer take the outputs' numbers. A numbered reply stays in the name's own stream, and is never discarded.

A client that closes with requests outstanding says so, and the mailbox then discards on arrival. Otherwise the primary cannot tell an exit from a partition, and a live client's `wait`
can be repeated. So it discards only once the mailbox holds back a sender, and the client has been disconnected for 10 s or silent for 30 s. Only time in which the shard commits counts.

The fault harness first reported inconsistent cuts, because its reads left out the mailboxes' counters. It now finds them among the workers' recipients.

**Costs.** A killed monitor with more than `client_backlog_bytes` of replies stops their senders for 10 s. A client that is cut off for 30 s with that much outstanding loses those replies, and its waits time out.
