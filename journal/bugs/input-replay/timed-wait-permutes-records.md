# A timed wait permuted the records of a loop

- **Found by** a tester of the area `hooks`, which was a model.
- **Symptom.** Four records returned 100, 102, 103, 101 after a resumption, with status 0.
- **Cause.** A record preferred a later value with its number of earlier waits to the next value of its site.
- **Fix.** Where the site is a whole stack, as in Python, its values go by order. Rust knows only the line, where the waits still tell a helper's timed calls from its others.
- **Test.** `test_timed_report_does_not_block_a_resumption`.
