# Format versions and fixtures

Data that a release stores must open in every later release, and an older release must never harm newer data.
A review of every stored format against that rule found three gaps.

| Gap | Consequence | Change |
|-|-|-|
| The journal scan checked versions segment by segment, among its other checks | A later version's journal whose first segment broke a rule of version 1 was damage, so the node set it aside and took a new id. Only the version in `identity` prevented that. | All versions are checked first |
| The wire and the data directory shared one constant | Any protocol change would have made stored data unreadable | `WIRE_VERSION` is separate |
| Saved states and Python messages had a version byte, but a generic error | `postcard` drops custom errors, so the cause was not named | The byte is read separately |

An entry with a valid checksum that does not decode is still damage. The alternative, a refusal to start,
would also cover a release that adds an entry kind and forgets the version, but a node with one bad entry
would then need an operator instead of rejoining. The rule is therefore to raise the version for any addition.

## Fixtures

The archives hold the cluster id and no cluster file, so no key is committed. The tests give the nodes a
new key and new ports.

A count of what recovery decodes from the first Rust archive showed that a small `journal_target_bytes`
had truncated away every pair removal. The generator now truncates only before its restart. Recovery from
the result decodes all 6 entry kinds and 14 of the 15 operations. The missing one sets an inbound counter,
when a pair starts again before its close has been handled.

## Golden bytes

Hand-written values alone would miss a variant that is added at the end of an enum. The test takes each
enum's variant names from its `Deserialize` implementation, and requires one value for each.
