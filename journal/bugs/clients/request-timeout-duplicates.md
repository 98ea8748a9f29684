# An accepted request was reported as repeatable

Found by a model that tested the `clients` area. A late reply raised `ClientTimeoutError`, "can be repeated". One
deposit of 100, repeated as documented, gave 300.

**Cause.** The binding unwrapped `RequestError::Reply` and converted only its cause. It also dropped the
`PendingRequest`.

**Fix.** Every `RequestError::Reply` is a `MissingReplyError`, a subclass of `UnknownOutcomeError` and no
`TimeoutError`. For a request, `pending` is always the `PendingRequest`. In Rust the type already said "accepted", but
the documentation of the timeout inside it allowed a repeat. That text and the error's message now forbid it.

**Test.** `test_late_reply_is_not_reported_as_repeatable` in `python/tests/test_client_outcomes.py`.
