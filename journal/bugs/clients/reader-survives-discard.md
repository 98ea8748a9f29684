# A client that had read a discarded history continued in the kept one

**Found by** a model that tested the clients and hooks.

**Symptom.** It read 101, sent that value into the kept history, and then read 11 from a counter that only grows.

**Cause.** Only sends, acknowledgements and unconsumed messages tied a client to a history.

**Fix.** Every read and message has a committed position. The client keeps the highest for each shard, and fails once its table excludes one. That replaces the node's check of `OpenSession`.
The client alone could get a value before the table that shows the fork, so a node redirects a client whose table lacks one of its forks.
Failing at the first such table would be wrong: during a conflict, a client of the kept generation can hold the other's table. Its reads then fail only until the conflict ends. The first attempt relied on that table to record the conflict, which it may not do yet, so without a discard a session ends only after 10 s.
The cost is a few bytes in each read and its response.

**Test.** `client_that_has_only_read_a_discarded_generation_fails` in `crates/seqmail/tests/recovery.rs`.
