# Each node's portability report changed the table

- **Found by** a model that compared the benchmarks with `0bea083a`.
- **Symptom.** `bench --rewire-share 0.1` on eight nodes counted 8 to 14 table changes in 4 s, and none in that release.
- **Cause.** No shard moved. The pair tables grew beyond the size of a portable shard, which every node reports in the same tick. The leader planned at each report.
- **Fix.** Such reports wait 100 ms for each other. Two runs then had 2 changes each, against 9 and 10.
- **Cost.** A move that is due in that time starts up to 100 ms later.
- **Test.** `shards_that_outgrow_portability_together_share_a_table_change`.
