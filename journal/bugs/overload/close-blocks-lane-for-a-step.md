# The ack of a close blocked a lane for two steps

- **Found by** `simulate --seeds 9300020`, which a model ran after its own changes.
- **Symptom.** A step model stood still for over 80 s without a fault.
- **Cause.** A close is acknowledged with the next record. Since [cleanup waits for the running step](parking-sustains-slow-steps.md), that can take 20 s. Several closes each filled
  a small window in turn, and the step's missing vote was behind them.
- **Fix.** Cleanup does not wait for a step while a sender is blocked.
- **Cost.** Such a shard may seal one more record in 500 ms.
- **Test.** `close_that_blocks_a_lane_does_not_wait_for_a_slow_step`, whose message takes 12 s without the fix.
