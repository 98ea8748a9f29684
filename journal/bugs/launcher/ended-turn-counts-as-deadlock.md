# A launch reported a deadlock just after a long turn had ended

- **Found by** a model that ran the Python tests on a loaded host. `test_send_that_waits_for_a_long_turn_is_no_deadlock` failed once.
- **Cause.** [The exception for long turns](deadlock-check-fails-healthy-launch.md) ended with the turn, before its room had reached the input.
- **Fix.** It lasts for another third of `launch.client_timeout`.
- **Cost.** Unrelated long turns that recur within that time hide a real deadlock, which then only gets its warning.
- **Test.** `long_turn_excuses_the_wait_for_a_third_of_the_timeout_after_its_end` in `crates/seqmail-cli/src/launch/stalls.rs`.
