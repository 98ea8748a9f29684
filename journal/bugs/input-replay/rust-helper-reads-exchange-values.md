# A Rust progress read took the value of another read through the same helper

- **Found by** a model, with random schedules for [another fix](rust-timed-read-blocks-resume.md).
- **Symptom.** A score read got an earlier progress report's value, or ran again, with status 0. That happened in 456 of 1,000 dense schedules.
- **Cause.** Both reads had one source line and one wait count, so whichever came first took the value.
- **Fix.** The reads from a machine stack that is not timed must get their recorded values, or the driver fails before any new input.
  The next two drivers match each stack separately, under the same check. None of those schedules now gives a wrong value.
- **Still open.** The check can miss a wrong value if the hook has timed waits too (2 of 1,000 schedules, and 76 with duplicated calls).
  It does not apply to changed code or to other threads. `#[track_caller]` on the helper gives each caller its own site.
- **Tests.** `next_driver_matches_the_reads_of_one_helper_by_their_stacks`, and the expected failure `duplicated_helper_read_after_a_timed_wait_gets_its_own_value`.
