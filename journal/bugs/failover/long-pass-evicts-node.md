# Work on the event loop got a healthy node evicted

- **Found by** the models that built bursts and checkpoints (`../../design/bursts-and-multicasts.md`, `../../design/checkpoints.md`).
- **Symptom.** One multicast to a million new actors evicted a node in three of six runs, and again in one of three runs of `actor_collections recipients 1000000`.
- **Cause.** A node sends no heartbeat during a pass, and several passes had no bound. The failure timeout is 800 ms.

| Work, with a million actors on three nodes | Longest pass | Fix |
|-|-|-|
| Creating the actors | 430 ms | A pass ends after about 8,192 new actors or 131,072 deliveries, and a section after 16,384 deliveries |
| Parking their messages | 960 ms | 2,048 mailboxes of a shard in one pass, oldest first |
| Marking the pairs that have a delivery in the outbox | 555 ms | Try the next pair before a search |
| Closing the sender's idle pairs | 512 ms | 32,768 for a shard in one tick |
| Copying a shard's actors for a checkpoint | 133 ms | 8,192 in one pass. An actor that changes earlier is copied first |
| Recording the sender's turn | 397 ms | Its new pairs are indexed together, see below |

- **Result.** Six runs on three processes, with an audit every few seconds, had no failover. That program was not run on the old code.
- **Wrong guess.** That creation was the longest pass. Parking showed only when each stage was timed.
- **Cost.** A shard parks at most 41,000 mailboxes a second from its ticks. A checkpoint takes a new cut if a shard of over 8,192 actors moves before they are copied.
- **The remaining passes.** A turn's sends are recorded in one call, and it may have two million recipients. A takeover, a standby's copy and the journal's own
  checkpoint also visit a whole shard in one pass. Dividing the record would break the atomic commit. So the thread that answers pings now says when the loop is still in the
  pass of an earlier ping and the process uses CPU time, and partners then wait seven timeouts. A longer timeout for every pong was rejected: it would also delay the
  eviction of a hung process and of a machine whose TCP is cut. On a host at a load of 50 to 80, three of six runs had failovers before, and none of three afterwards, the last three alternately. The stall remains.
- **Recording a turn.** Two dependent cache misses for each new pair, and the index's growth, took most of the time. The pairs are now added first and indexed together. In five alternating runs of that call alone, on a loaded host,
  a million ascending keys took 127 to 138 ms of CPU time instead of 386 to 418, and shuffled ones 187 to 215 instead of 303 to 344. Only reserving the index gave 140 to 356 ms against 279 to 481.
  The pass is still unbounded. Adding the pairs in earlier records would need a durable mark for a pair that has sent nothing, since its first delivery has a kind of its own. That was not built: the
  outbox then still takes 84 ms for the chunk in one pass, and the backup 31 ms for the record.
- **Tests.** `node_that_computes_one_pass_is_evicted_only_after_seven_failure_timeouts`, `burst_of_new_actors_is_created_in_bounded_passes` and `idle_pairs_of_one_actor_are_closed_in_bounded_passes` in the simulator's scenarios, where
  `pairs_of_one_turn_are_added_in_bounded_passes` is an expected failure. `snapshot_in_several_passes_has_no_later_change` and
  `audits_balance_while_the_votes_of_many_new_actors_are_parked` check that the divided copy and parking are correct, and not their bounds.
