# Connecting at a named step

## Problem

An actor could change its own voters, but not ask another to start voting. Removing a contributor stalled its reduction, and a removed actor kept its state.

A request for an edge from step `n` must reach the voter before it votes for `n`. Without an edge between them, nothing bounds how far that voter is ahead.

| Option | Outcome |
|-|-|
| An ordinary message, and an error if it is late | Whether a run fails depends on timing and on the graph's diameter, so a model passes its tests and fails hours into a large run |
| The same, with empty votes for the missed steps | The results depend on timing |
| The requester waits for an acknowledgement | It bounds the lead by the graph distance, which the user must know |
| An exchange of its own, in every step | Two more deliveries for each actor and step |
| Requests inside a reduction's contributions, and notices inside its results | Chosen. Every step already waits for that result, so no actor can be past a change. A step without changes has the same bytes as before. |

A vote with changes starts with a 16-byte prefix, and a plain value that starts with it is escaped. A tag byte would have needed a declaration at every caller.

## Members

A combiner waits only for its own block, so it could pass the step from which another block's actor has announced a joiner. The root therefore also votes for
the combiners, as many steps ahead as the reduction's delay. Contributors that are recipients already wait longer than that.

Reducers can send each other only votes, so none can start another. `key_limit` creates them all at the start, and is also what turns the mechanism on: it forces a root,
which costs a small reduction one more commit.

A block without contributors steps on the root's votes alone. So the root stops once all blocks are empty, and the finish lets such a block's votes stay.

An early step was first found only by the root, after its commit. `../bugs/steps/invalid-request-stops-run.md` moves that check to the requester.

## Removal

A removed actor is one at the last step number with an empty state, which needs no new format. Its turns load no object. It keeps its slot and its pair counters,
which deduplicate votes that are still in flight.
