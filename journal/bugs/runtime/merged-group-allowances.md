# Small votes raised the allowance of large ones

- **Found by** a model that repeated the Rust tests on a loaded host. The test below failed in 5 of 18 runs.
- **Symptom.** Each doubling of a clock's queue let a camera's queue grow too, from 4.8 to over 12 MB, until the bound stopped the clock.
- **Cause.** A group's allowance took the highest message count and the highest byte limit of all its growths, separately.
- **Fix.** Each growth keeps its own count and byte limit. With only that change, the test passed 48 of 48 runs.
- **Wrong guess.** That a stale measurement had doubled the camera's own allowance.
- **Test.** `voter_outside_an_uncertain_cycle_does_not_use_up_its_bound` in `crates/seqmail/tests/growth_bounds.rs`.
