# A Rust reduction's `+` wrapped around in a release build

**Found by** a model that tested reductions. It was first closed by documentation.

**Symptom.** Two contributions of 40,000 in `u16` gave every recipient 14,464.

**Cause.** `combine` has the application's profile, and the runtime saw only its result.

**Fix.** `register_reduction` panics if the value has an integer and the registering crate or seqmail itself has no overflow checks. The compiler then finds every overflow,
also in intermediate values. A broadcast is exempt, and so is a reduction that sets `REQUIRES_OVERFLOW_CHECKS = false`.

No stable `cfg` has the setting. But `u8::add` follows the setting of the crate that generates its code, so a generic function adds 1 to 255 and catches the panic.

| Option | Outcome |
|-|-|
| Compare each integer of the result with the exact sum and product, and confirm with a second call | Built first, in `0661213c`. It missed `(a + b) % m`, 128 bits, and a merge of sparse lists, which a model that tested it showed. It also refused an intended `wrapping_add`. |
| Refuse only operands above the square root of the type's range | It stops a correct `max` of hashes in the middle of a run, and misses `a * b * c`. |
| Accept a `combine` that panics at made-up maximal values | One checked field would excuse an unchecked one. |
| Require the checks only in the registering crate, and advise turning them off for dependencies | Built second. A model that tested it wrapped a sum in a library's `combine`, with exactly that advice. |
| Checked combiners in the library | A function of the user's own stays unchecked. |

**Cost.** A program with `checked_add` that was right without the setting needs one more line, and the error names it. With the setting, the runtime's own arithmetic is checked too, which was not timed.
A profile can still turn the checks off for one library by its name. The reducer no longer reads its values twice.

**Tests.** `combining_integers_requires_overflow_checks_or_a_declaration`, `application_and_its_dependencies_need_the_checks_and_nothing_is_printed`, and `sum_that_wraps_around_suspends_the_reducer`.
