# A timed wait permuted the records of a Rust hook

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** Four records returned 100, 101, 103, 102, with status 0.
- **Cause.** [The earlier fix](timed-wait-permutes-records.md) covered only Python.
- **Fix.** One site's records go by their order. Reads still go by their wait counts, since a progress report often shares their helper. If a site
  has as many reads as before and the two rules disagree, the driver fails before it sends anything new.
- **Test.** `other_waits_never_permute_the_values_of_one_thread`.
