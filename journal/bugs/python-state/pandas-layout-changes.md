# A load changed the layout of a pandas table

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** `std(axis=1)` differed in the last digit in 41 of 150 rows after a failover, and a table on an array no longer saw
  its changes.
- **Cause.** A table with any copy-on-write reference was saved as `table.copy()`, which merges its blocks.
- **Fix.** `_table_state.py` saves the blocks as they are, with the references among them. A placeholder stands for a table
  outside the state, because a write that has to copy also splits a block.
- **Cost.** A lazy slice is stored with its gaps, up to 1 MiB and four times its size.
- **Tests.** `test_exact_loads.py::test_table_keeps_its_layout_also_after_a_write`, `test_random_states.py`.
