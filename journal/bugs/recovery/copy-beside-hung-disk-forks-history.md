# A copy that started beside a hung disk gave a second quorum

- **Found by** a model's reading of the fix in `unadmitted-original-forks-history.md`.
- **Symptom.** In the simulator, one of three voters was cut off, and its copy started while a second voter's disk hung. The copy then had a quorum
  with one peer, and the original with the other.
- **Cause.** No admission can commit beside the hung disk, so a poll of the other voters confirms a restarted one. Only an admission excluded the original.
- **Fix.** The poll has a second round, in which each voter accepts a fence and then ignores the other processes of that id (`consensus/fences.rs`).
  A confirmed process without an admission counts only where it holds the fence, and only until the voters or their admissions change.
- **Rejected.** Requiring the admission would stop three machines after one restart beside a hung disk. A fence in the first round would let any
  restart's delayed poll exclude a running voter.
- **Cost.** One more poll after a restart beside a hung disk. If the copy stops between its fence and its admission, the original has no vote until it restarts.
- **Limit.** The `election` model has one process for each id, so only the simulator checks fences.
- **Tests.** `copy_that_starts_beside_a_hung_disk_gives_no_second_quorum` and `original_that_restarted_beside_a_hung_disk_gives_no_second_quorum`.
