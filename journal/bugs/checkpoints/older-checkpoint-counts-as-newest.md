# An older live checkpoint outranked the final one

- **Found by** a model that tested the area `witness`.
- **Symptom.** A periodic `checkpoint DIR` was delayed by slow storage beside `checkpoint --stop DIR`. `restore DIR` took the older cut, and
  lost confirmed messages.
- **Cause.** Each writer took its number after its cut.
- **Fix.** A live checkpoint takes its number before its first cut and keeps it through retries. A final one takes it while the run is paused.
  A number that another writer has published since the listing is skipped.
- **Rejected.** Ordering by the manifests' times, which depend on the clocks of two hosts.
- **Test.** `live_checkpoint_takes_its_number_before_its_cut` in `crates/seqmail/tests/checkpoints.rs`.
