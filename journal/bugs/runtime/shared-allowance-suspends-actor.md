# A voter outside a cycle used up the bound for cycles

- **Found by** a model that tested backpressure.
- **Symptom.** A cycle needed 300 votes of one byte. Another voter of the same type ran 145 votes of 1 MB ahead, and their recipient was suspended.
- **Cause.** An allowance was a number of messages for all pairs between two groups, whatever their sizes.
- **Fix.** The cycle's pair gets its own allowance. That of the groups applies only while a recipient has parked less than 4 MiB, or than votes
  of the cycle's size would need. One limit for the shard would have left a large model to raise its pairs one at a time.
- **Cost.** The pairs of a recipient beyond that size grow one at a time.
- **Test.** `python/tests/test_cycle_allowances.py`.
