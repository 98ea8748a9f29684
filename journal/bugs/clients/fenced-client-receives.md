# A fenced client returned its buffered outputs

Found by a model that tested the `clients` area. A fenced client and its successor both received the same 1,000 outputs,
and `start_acknowledge` succeeded without an effect.

**Cause.** The wait looked at the queue before it looked at the session's error.

**Fix.** Receives and acknowledgements check the session first. Sends and replies keep the other order, since a known
outcome is better than the error.

**Test.** `a_fenced_client_returns_no_buffered_output` in `crates/seqmail/tests/client.rs`.
