# Reductions: overflows and contributors that are not members

## Overflow

400 contributions of 100 in `int16` gave -25,536, because the sum was computed in the format's dtype.

| Option | Result |
|-|-|
| `np.errstate(over="raise")` | Covers floats and scalar operators, but not integer arrays or ufunc calls. Kept for those. |
| Widen the values to 64 bits | Misses 64-bit overflows, and changes what `~` or `<<` give in the user's function. |
| Repeat each arithmetic ufunc in `float64` | Chosen. A wrapped result differs by a multiple of 2^bits, far more than the rounding. An `ndarray` subclass carries the check through any function. |
| Also repeat the whole `combine` with wider values | Added after a tester passed the subclass by scalars, `np.dot`, `np.where` and masked arrays. It cannot replace the subclass: `a * b % m` is off by less than 2^bits. |
| Close the subclass with `__array_function__` and 0-d arrays | Not built. Indexing and methods such as `a.dot` still leave it. |
| Python integers where `float64` has no such operation | Not built, for `np.lcm` of 64 bits. A `uint64` hash such as `a ^ (b << 1)` then differs by 2^64 too, and would be refused. A cast or a `dtype` argument gives equal bits for any wider input, so no repetition can see it. |

The two results are not required to be equal, only to differ by less than 2^bits. A sum that saturates at `np.iinfo(a.dtype).max` would otherwise be an error.
In one run on a loaded VM, the second call took a block of 256 `int32` values with `lambda a, b: a + b` from 0.05 to 2 ms for scalars, and from 4 to 11 ms for
1,000 elements. `np.maximum` on 1,000 elements went from 0.7 to 6 ms. `np.add` and floats did not change.

In Rust, `combine` is compiled with the application's profile, and the runtime sees only its result. In a release build, `left + right` is the same machine code
as an intended `wrapping_add`, so a reduction of integers requires a build with overflow checks. [The bug's entry](../bugs/steps/rust-reduction-wraps.md) has the check.

## Contributors that are not members

Steps discard the votes of actors that they do not name, and a reducer is a step actor. A reducer now fails on such a vote. That misses a block of
keys without any member: its reducer never gets a setup, and cannot tell that from a late `start_reduction`.

| Option | Result |
|-|-|
| A timeout | A guess: contributions may precede `start_reduction` by any time. |
| A roster actor that each contributor joins | One actor with a pair for every contributor. |
| Check the final cut | Chosen. By then `start_reduction` has run or never will. The error is late, but certain. |
