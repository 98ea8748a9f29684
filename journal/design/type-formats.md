# Stored bytes keep their meaning

`postcard` values and `Array` elements do not name their type. After an edit, a stored 100 loaded as 50, `Withdraw` ran as `Deposit`, and votes of `[3, 7]` became denormals.

## What is recorded

One schema for each group's states and messages, each pair of groups' votes, and each registered output. A data directory, a handshake and a checkpoint have them.
The table has those of removed types after a restore, and a node on a new disk learns them from its peers.

| Option | Why not, or why |
|-|-|
| A self-describing encoding | Every vote would grow, and stored data would need a migration |
| A digest of each type | It refuses an appended variant, and cannot name the field that has changed |
| A version that the user declares | The user who forgets it has the same bug |
| `serde-reflection` (read, not built) | It keys containers by their `serde` name, so two instances of one generic type conflict. It needs a valid sample of each type that validates its input. |
| Our own probe | Chosen. It enters one member at a time, by its name, and always ends with an error, so no value must be valid. A container is identified by its visitor's type. |

Only the earlier elements of a tuple and the key of a map need a made-up value. If the type rejects zeros and ones there, the rest of that tuple is unknown, and trusted.

## What is refused

The relation has a direction: the new schema must read every value of the recorded one, and then replaces it. So no history is needed. A symmetric rule that refused only
*misreading* would allow the removal of a last variant, and a later upgrade could then append another in its place. The cost is that an upgrade which appends a variant cannot be undone
while such values may be stored.

Names are compared, since two swapped fields of one type differ in nothing else. A new name may be a renaming or a replacement, so the user says which with `#[serde(alias)]`.
Type names are not compared.

A node cannot know what other shards store, so it refuses any such change, as it does for voter groups. A restore sees everything, and refuses only for a stored state, an output,
an unhandled message or a vote that is not empty. A `State` that is implemented by hand has no schema, which makes it the migration.
It leaves idle actors in every earlier encoding, so no derived schema reads it.

## Not covered

- Replies to clients and unregistered outputs have no registered type. A hook's replies and records [have theirs in its input log](../bugs/input-replay/edited-type-misreads-record.md).
- A change of meaning that keeps the structure, such as a unit.
- A checkpoint during a rolling upgrade has the newest schemas that the node with shard 0 has seen in a handshake when it takes its snapshot.
