# A recorded `io::Error` had another kind in the next driver

**Found by** a model that tested the clients and hooks.

**Symptom.** `NotConnected` became `Other`, so the hook took another branch and never resumed.

**Cause.** Only 12 kinds were stored, and the first driver got the original error.

**Fix.** Every stable kind is stored, and the first driver gets the decoded error too. A hook that downcasts to another type now fails to do so at once.

**Test.** `recorded_error_is_equal_in_every_driver` in `crates/seqmail-cli/tests/launch/thread_pools.rs`.
