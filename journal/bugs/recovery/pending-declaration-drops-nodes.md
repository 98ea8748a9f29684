# A pending declaration recorded only controller members

- **Found by** a model that tested the area `survey`.
- **Symptom.** `declare-lost b` succeeded while b's replacement was silent. Only one of b's two nodes became `lost`.
- **Cause.** Only a leader records the others, from the client's repeated request, and the client had ended.
- **Fix.** A member keeps the operator's declarations until it leads, and applies them then. One that follows another leader forgets those of non-voters.
- **Test.** `pending_declaration_also_records_nodes_without_a_controller_vote` in `crates/seqmail/tests/recovery.rs`.
