# Python's `export_results` did not warn of rows that it could not render

- **Found by** a tester of the area `witness`, which was a model.
- **Symptom.** Rows whose `render_state` had raised had null fields, so a column's sum was 50 instead of 100. Only `run.json` had the error.
- **Cause.** The binding kept only each table's path. That of `audit` likewise dropped the possible losses.
- **Fix.** Each is a `RuntimeWarning`.
- **Test.** `test_client_warns_of_inaccessible_content`. The warning of `audit` has none.
