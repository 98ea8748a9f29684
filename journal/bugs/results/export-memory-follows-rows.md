# An export's memory followed all its rows

- **Found by** a tester of the area `limits`, which was a model, and for recordings by a review of the design.
- **Symptom.** 1,200 actors with tries, in a checkpoint of 8 MiB, needed 969 MiB. A recording needed 48 bytes for each row, or 31 GB after six hours.
- **Cause.** The inferred shape had a node for each distinct path until the last row. Each row had an index entry for the sort.
- **Fix.** The spool is an external merge sort with 32 MiB of rows. Beyond 65,536 nested fields, the rule for maps is applied at once, and a table has
  at most 4,096 columns. The shape is inferred from the sorted rows, so the columns do not depend on the order of a cut.
- **Measured.** Peak resident memory, once each, in a development build on a loaded host: 161 MiB for the 1,200 actors; 192 MiB and 281 s for 300,000
  actors with tries (a checkpoint of 198 MiB); 75 MiB and 139 s for 100 million generated rows (`cargo bench -p seqmail --bench long_export`).
- **Under a cap.** With `prlimit --data` at 1 GiB, in an optimized build on a loaded host: 185 MiB and 234 s for the 300,000 actors, and 74 MiB and 155 s for the 100 million rows.
- **Rejected.** Collapsing a field as soon as it has 256 columns: `model.a` and `model.b` would become one column while both are still growing into
  maps.
- **Cost.** Each state and output is decoded from the spool twice.
- **Tests.** `long_recording_and_keys_that_differ_between_rows_fit_a_fixed_limit`, and the unit tests of `export/spool.rs` and `export/shape/row.rs`.
