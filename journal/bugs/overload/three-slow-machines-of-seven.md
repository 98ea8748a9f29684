# One of three slow machines kept its shards

- **Found by** a model that tested slow machines: with three of seven, one with a 60 ms fsync kept its shards for 70 s.
- **Cause.** Two limits. At most half of a failure domain was relieved, which is one of two adjacent machines. And four nodes had room for only 52 of the 56 shards.
  A slow disk delays one shard as much as all, so the plan then predicted no gain.
- **Fix.** A domain may lose more while no other has most of the remaining nodes, and the limit on a node's shards rises to what the relievable nodes need.
- **Wrong guess.** The verdict's median was not the cause.
- **Test.** `any_three_slow_machines_of_seven_lose_at_least_half_of_their_shards`. A row of `nodes_are_relieved_only_if_the_longest_path_gets_shorter` expected the bug for five of twelve, and now has seven.
