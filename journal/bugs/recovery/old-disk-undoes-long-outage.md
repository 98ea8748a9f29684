# One old disk undid every commit of a long outage

**Found by** a tester of the area `history`, which was a model. `../../design/commit-evidence.md` had recorded the bug with a bound of 0.3 s.

**Symptom.** Three of five machines lost power, and the shards with both replicas on the other two went on for 15 s. One of
those two then started on a disk copy from before the outage, and the other booted late. About 295 accepted and
delivered messages were undone.

**Cause.** A record committed on its two replicas alone. Only responses to clients waited for the witness. The controller took
"no node that is up knows of a higher floor" for evidence, although those nodes could not have known.

**Fix.** Option B of `../../design/commit-evidence.md`: a record commits once the witness has synced its position. Responses and imports no
longer have a wait of their own. A floor beyond a fork counts as a lost commit again, as it did before `a729a4e`.

**Rejected.**

- A time limit on commits without the witness makes the stated bound true, and still undoes accepted messages.
- Never confirming a replica without its peer ends the automatic recovery from a total power loss with one machine gone.
- Removing the floors that travel with frames, which B does not need. They are the only evidence for the last commits in the
  data directories of earlier releases.

**Wrong guess.** The 0.3 s came from the heartbeat that carries floors. Nothing stopped commits while no heartbeat arrived.

**Cost.** Each commit takes one more round trip and fsync. A silent witness stalls its shards until it is evicted, and two replicas that
reach no third machine stop committing unless the table lists only two machines as up.

Three alternating runs on a quiet 32-core machine, with eight nodes and 12,000 actors. `dae762a` has other fixes too.

| | `606d2c2` | `dae762a` |
|-|-|-|
| `random`, million votes per CPU-second | 2.03, 2.13, 2.08 | 1.62, 1.73, 1.90 |
| `random`, p50 in ms | 27.9, 28.9, 29.4 | 35.3, 31.5, 29.2 |
| `lock-step`, steps a second | 35.9, 45.4, 45.7 | 35.9, 39.0, 43.5 |
| One message between quiet nodes, p50 in ms | 0.97, 0.93, 0.87 | 1.29, 1.15, 1.12 |

**Tests.** The scenario `record_that_only_two_machines_know_of_has_no_effect` replaces
`commit_that_only_the_absent_replica_knows_of_is_no_lost_commit`, which required the loss to be reported as harmless. The history
checker's `may_undo_commits` is gone, so a message that another shard handles confirms its turn in every seed.
