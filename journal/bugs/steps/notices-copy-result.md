# A `connect` beside a large result suspended a reducer

**Found by** a model tester of the area `datapath`.

**Symptom.** 256 members with a result of 320 kB each requested an edge, and the run stopped for good.

**Cause.** Each recipient of a notice got its own copy of the result, and a turn may send 64 MiB.

**Fix.** Recipients share a multicast until its notices are as large as the value, and each selects its own. One multicast for all would make each of 1,172
distributors decode the notices of all blocks. This way a turn sends about twice the value and twice the notices.

**Cost.** A recipient skips up to the value's size in notices.

**Test.** `test_changes_do_not_multiply_a_large_result` in `python/tests/test_rewiring_limits.py`.
