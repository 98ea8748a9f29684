# A node could not start on a completely full disk

- **Found by** a model tester of the area `scale`.
- **Symptom.** `cannot write .../identity: No space left on device`, although the journal had reached its size and needed no space.
- **Cause.** Each start replaced the identity file, to raise its format version. Emptying a released segment also needed a free block.
- **Fix.** An equal identity file is kept, and an emptied segment is a hole. One of four nodes on a full tmpfs then rejoined, and ran its shards under load.
- **Not changed.** A journal that fills its last segment before it has reached its target still stops its node until there is space, and the shards move. Releasing a segment
  takes a write, so that would need a reserve as large as the node's live data. A new release or new code needs space for its records.
- **Tests.** `node_rejoins_on_a_completely_full_disk`, and `emptied_files_are_reused_across_restarts_and_a_missing_one_is_damage`.
