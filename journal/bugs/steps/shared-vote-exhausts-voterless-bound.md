# A few multicast votes used up the bound for actors without voters

- **Found by** a model that tested rewiring.
- **Symptom.** A source multicast 50 KB votes to 1,500 cells that got their voters after its 30th vote. It stopped for good after 11.
- **Cause.** The 32 MiB bound was compared with the sum of the mailboxes' sizes, in which each recipient counts a shared payload in full.
  So was the bound for the allowances of whole types.
- **Fix.** Both sums are capped by the bytes that the shard's inbox stores, as that for cycles already was.
- **Open.** While other actors' messages fill the inbox beyond the bound, a multicast still counts once for each recipient
  (the expected failure `multicast_counts_once_beside_the_messages_of_other_actors`). An exact sum would visit every queued message in each tick.
- **Test.** `multicast_counts_once_toward_the_bound_for_actors_without_voters` in `crates/seqmail/tests/growth_bounds.rs`.
