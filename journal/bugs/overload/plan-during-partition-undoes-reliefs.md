# A plan during a partition gives slow machines their shards back

**Found by** the developers, in the planner's log of `lock-step` on 200 machines with two partitions of 80 and 120 for 12 s.

**Symptom.** All shards were active 1.6 and 2.0 s after the first link had returned. After the second heal, steps then ran at a quarter of their rate for 2 s, until the next plan.
After the first, that plan changed the relief of 25 machines.

**Cause.** A partition stops some shards, and so all steps. Five seconds after the last eviction the planner resumed. Without load the relieved machines looked fast, and a
third of the substitutes were down, so it moved 451 and 571 shards. Its predicted step time was 3.0 before the second heal and 6.5 after it, and 3.2 once it had planned again.
The plan in the partition had also been measured as costing 1 s, which delayed the next.

**Fix.** While a shard is stopped, the planner takes a sample only if a step has started since the last one. A component that keeps running beside a lost shard still has its slow machines relieved.

**Test.** `relieved_machine_gets_no_shards_back_while_a_stopped_shard_holds_the_steps`.
