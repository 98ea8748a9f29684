# Ctrl-C during `send` hid a refusal

Found by a model that tested the `leads` area. After an interrupt in the last 50 ms before a refusal, the next send was
accepted, and the actor handled 12, 13, 15. The exception never had the documented `pending`.

**Cause.** The wait marked the refusal as seen, and the due `KeyboardInterrupt` then replaced the `RefusedError`.

**Fix.** The binding waits with `peek_outcome`, runs the due signal handlers, and acknowledges a refusal only if that is
the exception which the caller gets. Any other exception gets `pending`, also in `start_send` and `start_request`.

**Test.** `test_interrupt_hides_no_refusal` and `test_interrupted_request_keeps_its_reply` in
`python/tests/test_client_outcomes.py`.
