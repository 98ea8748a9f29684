# One doubling of a long queue stopped an unconfirmed cycle under a small inbox limit

- **Found by** a model that repeated the tests on a loaded machine.
- **Symptom.** `voter_outside_an_uncertain_cycle_does_not_use_up_its_bound` timed out in 21 of 24 runs. The camera had queued 18 MB, and the clock's queue never grew.
- **Cause.** A queue below its share grew only until all grown queues held three times the bound, here 12 MiB. That assumed that one doubling
  reaches at most twice the bound. But a queue counts only once it has grown, and can fill the whole inbox before that.
- **Fix.** Such growth ends at three quarters of the bound for confirmed cycles. That is the same number for a `shard_inbox_bytes` of 64 MiB, the default, or more.
- **Rejected.** Not doubling a queue that is already beyond the bound, which would stop cycles of a few very large votes.
- **Cost.** Under a smaller limit, queues below their share can also grow until all hold 96 MiB.
- **Limit.** By reading, a queue that reaches 48 MiB before its sender is paused still has that effect.
- **Test.** The one above, in `crates/seqmail/tests/growth_bounds.rs`.
