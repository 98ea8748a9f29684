# A client that outlived its cluster skipped the next cluster's outputs

**Found by** a model tester of the area `clients`.

**Symptom.** A reader that had received 5 outputs reconnected to the next `create`, dropped its outputs 1 to 5 as repetitions,
and deleted them with its next acknowledgement.

**Cause.** Nothing identified a creation (`../recovery/node-of-earlier-cluster.md`), and a reconnect checked only the count of sends.

**Fix.** The client names its creation in the handshake, and other nodes reject it. A reconnect that finds fewer acknowledged
messages than were confirmed fails with `SessionError::InboxDiverged`, which covers a rollback of every disk within one creation.

Fixing the id at the first handshake would let one leftover node at a listed address capture new clients. So a client that has
not used its creation yet follows the one that more nodes have.

**Test.** `surviving_client_is_rejected_and_leaves_the_next_outputs` in `crates/seqmail/tests/creations.rs`, and
`regressed_consumed_count_fails_the_session` in the core's client tests.
