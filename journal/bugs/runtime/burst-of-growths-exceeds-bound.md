# Growths within one tick used up the bound for cycles

- **Found by** CI. `uncertain_cycle_stops_at_an_equal_share_until_the_limits_are_raised` had timed out once before, and was then taken for sensitive to load.
- **Symptom.** After the restore with larger limits, the clock stopped for good in 10 of 80 runs on a loaded host.
- **Cause.** One camera's growth also raises its group's allowance, so all seven cameras queued 19 MB, under the separate bound for groups. When that
  paused them, their probes arrived within a millisecond. `cycle_bytes` is measured once per tick, so each saw 25 MB, and got an allowance of its own.
  At the next tick they counted as 130 MB of cycles, and the clock's queue could no longer grow. The 5 failures of 24 traced runs had that burst, and no other run had.
- **Fix.** A queue counts toward `cycle_bytes` as soon as it gets an allowance for an unconfirmed cycle. The clock then stopped in 0 of 40 runs, of which 8 added a second long queue.
- **Wrong guess.** That the test's clock needed more than its share of the raised bound. It stopped far below that share.
- **Second fix.** By reading, a queue that doubled just below the bound and one such long queue could together still pass the 96 MiB at which all unconfirmed growth ended. A queue above an equal share is now charged
  its new size, and grows only as far as 64 MiB allow. Smaller ones grow until 112 MiB. This case was never seen in a run.
- **Tests.** `long_queues_that_grow_within_one_tick_count_toward_the_bound` and `long_queues_leave_room_for_a_short_one` in `crates/seqmail-core/src/shard/flow/`.
