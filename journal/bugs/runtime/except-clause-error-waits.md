# An error in `except BackloggedError` was not reported

- **Found by** a model that tested pacing, by reading the code.
- **Symptom.** A handler whose `except` clause had a bug waited for an absent client, instead of being suspended.
- **Cause.** The dry run never enters that clause, so it succeeds, as for an uncaught refusal.
- **Fix.** The Python binding checks the exception: only a refusal, its explicit wrapper or its group makes the turn wait.
- **Limit.** A Rust panic has no type, and `unwrap` is itself a panic in the `Err` branch. Any such panic waits for room, and the node logs it
  (the expected failure `panic_in_the_error_branch_of_a_refusal_suspends_the_actor`). Requiring the refusal in the panic's text would suspend `assert!(result.is_ok())`.
  No rule separates the two: that assertion is itself a panic in the `Err` branch, and both succeed once there is room.
- **Cost.** A Python handler that replaces the refusal with its own exception needs `raise ... from` to wait.
- **Tests.** `python/tests/test_refusal_errors.py`.
