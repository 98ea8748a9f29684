# Another cluster's node at an old address failed clients during a restart

**Found by** a model that tested clients' histories.

**Symptom.** Calls failed after 0.3 s with a permanent key error.

**Cause.** One rejection was final if no node accepted the client within 200 ms.

**Fix.** A rejection by another cluster is final only at most of the known addresses, or at all of them once the client has been accepted. Requiring all from the start would turn a wrong key beside one dead machine into a timeout. The cost: with a wrong key, the error takes 20 ms for every second address.

**Test.** `node_of_another_cluster_at_a_listed_address_is_only_unreachable` in `crates/seqmail/tests/client_isolation.rs`.
