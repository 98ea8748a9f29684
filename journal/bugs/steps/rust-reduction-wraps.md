# A Rust reduction's `+` wrapped around in a release build

**Found by** a model that tested reductions. It was first closed by documentation.

**Symptom.** Two contributions of 40,000 in `u16` gave every recipient 14,464.

**Cause.** `combine` has the application's profile, and the runtime saw only its result.

**Fix.** The reducer reads the values and the result by their schema, and matches integers by field, index, variant and map key. An integer is suspect if it has the low bits of the exact sum or product, and not its value.
`combine` is then called once with the type's maximum and 3 in that position. If that wraps too, the reducer is suspended. `ALLOWS_WRAPPING` turns the check off.

| Rejected | Why |
|-|-|
| The comparison without the second call | For 8 bits, one block in 256 of `max` or `saturating_add` has those low bits by chance. `128 ^ 128` equals the wrapped sum. |
| Refusing a build without `overflow-checks` | A program with `checked_add` is right without it, and the setting slows its handlers too |

**What remains.** An intermediate value that wraps, as in `(a + b) % m`, leaves a result that some intended function also has. A model that tested the fix showed the same for a merge of sparse lists, whose sums have no fixed position. Integers of 128 bits are not checked.

**Cost.** One more pass over the values of a type that has integers. It was not timed. A type of floats has none.

**Tests.** `sum_that_wraps_around_suspends_the_reducer`, and those in `reduction_overflow.rs`.
