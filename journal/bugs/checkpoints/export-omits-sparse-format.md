# A CSR matrix and its transpose were exported alike

- **Found by** a model that reviewed the fixes of the export, as a lead.
- **Symptom.** A CSR matrix and the CSC matrix with the same arrays had the same cells, so a reader could not tell rows from columns.
- **Cause.** Only their class differs, which is exported only for a field with several classes.
- **Fix.** A sparse matrix also has the field `format`.
- **Cost.** One more column.
- **Test.** `test_sparse_matrix_differs_from_its_transpose`.
