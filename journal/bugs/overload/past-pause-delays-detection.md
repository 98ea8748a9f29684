# After a pause of all nodes, a silent machine was found 15 s late

- **Found by** a model that tested the fix in `overload-evicts-and-redials.md`, which caused it.
- **Symptom.** Three seconds after all five nodes had stopped for 30 s, a silent machine stalled its shards for 14.9 s, against 0.9 s before that fix. A hang of all disks did the same.
- **Cause.** One pause entered the median delay at its full length, and only halved every 5 s.
- **Fix.** `failure_detector/overload_delay.rs`. After 40 ticks without a late answer, a partner's delay counts for at most 1.5 times the usual one. The timeout is then under 2 s, and back at its setting 3 s later.
- **Rejected, untested.** Capping each sample at the current timeout: the pongs of one pause would raise the cap in turn. Forgetting the delay entirely: a moderate overload delays each partner only now and then.
- **Cost.** An overload that returns after 2 s starts from the shorter timeout, which grows again with each pong. A failure in the first 2 s after a pause is still found only after those.
- **Tests.** `past_stop_of_all_machines_does_not_delay_an_eviction` and `timeout_returns_to_its_setting_soon_after_one_long_delay`.
