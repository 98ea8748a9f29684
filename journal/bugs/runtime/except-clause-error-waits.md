# An error in `except BackloggedError` was not reported

- **Found by** a model that tested pacing, by reading the code.
- **Symptom.** A handler whose `except` clause had a bug waited for an absent client, instead of being suspended.
- **Cause.** The dry run never enters that clause, so it succeeds, as for an uncaught refusal.
- **Fix.** The Python binding checks the exception: only a refusal, its explicit wrapper or its group makes the turn wait.
- **Rust.** A panic has no type, so it waits only if its message has a refusal's `Debug` or `Display` form, as after `unwrap`, `expect`, `assert_eq!` or a wrapping error.
  A flag in the formatters would also have been set by a log line before an unrelated panic.
- **Cost.** A Python handler that replaces the refusal with its own exception needs `raise ... from` to wait. `assert!(result.is_ok())` suspends a Rust actor, with an error that
  advises `unwrap`. No rule separates it from a bug in the `Err` branch: both succeed once there is room.
- **Tests.** `python/tests/test_refusal_errors.py`, `panic_in_the_error_branch_of_a_refusal_suspends_the_actor` and `panic_that_names_a_refusal_waits_for_room`.
