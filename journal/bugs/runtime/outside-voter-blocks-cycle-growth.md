# A voter outside a cycle used up the bound for unconfirmed cycles

- **Found by** a model that tested rewiring.
- **Symptom.** A model waited for a camera with 500 KB votes, a source that started 18 s later, and a relay that needed 1,500 of the
  source's ticks. The source stopped after about 83, and no step ran.
- **Cause.** The long wait doubled the camera's queue beyond the shard's 32 MiB bound for unconfirmed cycles. Only a step could drain it, and the
  source's queue, which needed 1.5 MB, could no longer grow.
- **Fix.** Beyond the bound, a queue still grows while it has less than an equal share of it. Such growth ends
  [below the bound for confirmed cycles](first-doubling-blocks-cycle-growth.md).
- **Rejected.** A fixed size for a small queue: a camera with many recipients would use up the rest too.
- **Cost.** Queues that grow without a confirmed cycle can reach 96 MiB in a shard instead of 32, plus the last doubling. A cycle that needs more than
  its share still waits, until `shard_inbox_bytes` is raised: nothing tells its queue from an outside voter's
  (the expected failure `uncertain_cycle_within_its_bound_grows_beyond_an_equal_share`).
- **Test.** `voter_outside_an_uncertain_cycle_does_not_use_up_its_bound` in `crates/seqmail/tests/growth_bounds.rs`.
