# `close()` left a client connected while another thread waited in it

Found by a model that tested the `leads` area. A thread in `poll(math.inf)` stayed blocked, and later received an output
that it could not acknowledge.

**Cause.** `close` only dropped its own reference to the Rust client, and the blocked call held another.

**Fix.** `Client::close` does the work of `Drop` through a shared reference. Python calls it, except for `Run.client`,
whose connection belongs to the launch.

**Test.** `test_close_ends_the_calls_of_other_threads` in `python/tests/test_client_outcomes.py`.
