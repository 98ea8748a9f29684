# A return over a slow link paused its shards for the whole copy

- **Found by** a tester of the area `core`, which was a model, as a lead.
- **Symptom.** A node that returned over 10 Mbit/s paused shards for 14 to 21 s. The simulator showed 16 s.
- **Cause.** A portable shard is copied during its pause, and an idle slow link has no verdict. Stepwise moves paused for 15 s too: the first filled standby was promoted while the node's
  other copies filled its link, and each message of that takeover waited behind them.
- **Fix.** The controller cancels a portable move after twice `timeouts.failure`, and 3 ms for each member (`slow_copies.rs`). The shard then moves stepwise. A standby is promoted only once
  its node has no other copy to receive, unless the shard leaves a slow or draining node. The longest pause is then 1.65 s. It has not been repeated on real processes.
- **Wrong guess.** That a step which separates a shard's replicas should not wait either. It caused the same 16 s.
- **Cost.** A returning node gets its first large shard only after its last copy. An overloaded cluster cancels no move.
- **Test.** `return_over_a_slow_link_pauses_no_shard_for_its_copy`.
