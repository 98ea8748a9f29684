# Scans of all actors starved the turns of a large node

- **Found by** a model that profiled `python/benchmarks/lab_launch.py`.
- **Symptom.** With 100,000 actors on a node, turns got 13 to 18% of its CPU time. The launcher also warned that no actor had run during the final checkpoint.
- **Cause.** Periodic scans hold the node's lock, which each turn needs. Each was cheap at 1,500 actors, and several cost more while a step was slow.
- **Fix.** The shares are from profiles of 5 to 10 s on a busy host:

  | Scan | Share before | After | Change |
  |-|-:|-:|-|
  | A status request, once a second from the launcher | 24 to 28% | 4% | It reads the pairs of few waiting actors, and a node of 20,000 actors or more reuses its result |
  | The search for overdue messages | 10 to 17% | 1% | Its interval was a microsecond for each actor of one shard, and a node has eight |
  | The sweep for idle pairs | 12 to 19% | 3% | It reads the outbox only if a pair can be closed |
  | Expanding old chunks | 5 to 9%, in passes of up to 1 s | Under 1% | Only sparse chunks, or those of an outbox that is half full |
  | Learning a route again in each step | 8% | Under 1% | A route's period is at least 50 µs for each pair |
  | The estimate of the journal's live bytes | 2 to 4% | Not measured | Its interval is at least 20 µs for each actor |

  The launcher does not warn while the run is stopped.
- **Failed attempts.** Cheaper status requests alone left 15%: each actor still costs several cache misses. A survey that expired at each table change was repeated throughout a failover.
  Choosing the sparse chunks again after their expansion failed an assertion, because an expansion releases parts of other chunks.
- **Still open.** One survey holds the lock for about a microsecond for each actor, and one full copy of a shard for about four.
- **Tests.** `only_a_large_node_reuses_its_survey_of_the_actors` and `old_chunk_without_acks_is_expanded_only_if_its_source_lacks_room`. The intervals, the sweep and the warning have none.
