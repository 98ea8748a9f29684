# A change of replicas resumed an actor that crashed its nodes

- **Found by** a tester of results and event-sourced values, a model. The fix in `moves-to-unverified-replicas.md` had caused it.
- **Symptom.** An actor with recorded events whose handler got SIGSEGV ended 23 nodes in five rounds of restarts, instead of 2 to 4.
- **Cause.** A suspended actor gets no turn, so the shard resumed it to save it again. The node took that for the operator's `resume` and cleared the
  crash records, and the turn had the fatal message. The restart of a crashed node is the next change of replicas.
- **Fix.** A resave never resumes an actor. The node converts a suspended actor's recorded state, as for a checkpoint, and records the result.
  The crash ledger does not cover a conversion, so a resave turn has a source of its own, and a suspended actor that crashed in one is not converted.
- **Not chosen.** A turn that bypasses the suspension needs exceptions in admission, probation and `resume`, and does not help a hung actor.
- **Cost.** One replay of each suspended actor with events, on the node's conversion thread.
- **Test.** `a_new_replica_replaces_the_events_of_a_suspended_actor`.
