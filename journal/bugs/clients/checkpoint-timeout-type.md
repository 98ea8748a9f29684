# Timeouts of `audit`, `write_checkpoint` and `export_results` had the wrong type

A model that tested the Python package reported it. They raised `SeqmailError` in place of `ClientTimeoutError`.

**Cause.** The `ClientError` was inside a `CheckpointError`, which the binding converted to text.

**Fix.** `convert_error` unwraps it.

**Test.** `test_calls_time_out_if_no_node_answers` in `python/tests/test_client_outcomes.py`.
