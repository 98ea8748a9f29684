# A slow fsync on all nodes evicted some, and left no lasting leader

- **Found by** a model that tested the fixes for overload, on real processes. It was traced and fixed in the simulator. `bench` with a delayed `fdatasync` showed neither symptom before or after the fix, in six runs each, probably because all its nodes write.
- **Symptom.** With a sudden fsync of 1.5 s on five nodes, one or two running nodes were evicted, and their shards stalled for over 30 s.
- **Causes.** A node excuses a partner's stalled disk only while its own write is late. Under light load most nodes had no write, so they reported those that had one: in 12 of 12 seeds, and in none under load.
  The leader then resigned whenever its write had taken 1 s and the followers' had ended first. An election takes three such writes, and its winner resigned in turn.
- **Fix.** A node writes a sync marker while a partner's disk is stalled, at most four times in a failure timeout. A leader resigns only if it has been behind for two thirds of its write's time.
- **Cost.** A leader with a hung disk beside slow ones resigns after up to 2 s instead of 1 s.
- **Remains.** A disk that turns slow 0.9 s before most others is still evicted, as a hung one must be. Its shards then pause for about 12 s, which is eight writes.
- **Tests.** `idle_nodes_report_no_partner_whose_disk_is_as_slow_as_theirs`, `leader_stays_while_all_disks_are_equally_slow`.
