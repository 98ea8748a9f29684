# The simulator left a hung turn on a former primary

- **Found by** seed 31 of `simulate --racks`, after an unrelated change had shifted its timing: "accepted and never handled".
- **Cause.** The isolation check hangs an actor for a day, and ends that with a restart of its primary. A relief had moved the shard, so two nodes had a hung turn. The
  shard returned to the one that was not restarted, and [waited for that turn](../runtime/discarded-turn-overlaps.md), as documented.
- **Fix.** The check also restarts every other node that has the hung turn, as the step models do. The runtime is unchanged.
- **Test.** `the_loss_of_a_rack_keeps_every_promise`.
