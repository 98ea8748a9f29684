# Equally many timed reads block the resumption of a Rust hook

**Found by** a tester of the area `drivers`, which was a model.

**Symptom.** A new driver that made as many progress reads as before, after other waits, was refused. So was each later one.

**Cause.** The refusal of [an earlier fix](rust-timed-wait-permutes-records.md). Reads that input depends on, around a timed wait,
give the same log. They need their values by order, and a read beside timed ones needs its value by wait count.

**Fix.** The log has a digest of each read's return addresses (`launch/input_log/timed_reads.rs`). A stack is timed if unchanged
code makes another number of reads from it before any message. The refusal waits for the end of the replay, and concerns only the other
stacks. If no number differs, the next two drivers sleep before each wait after a shifted read. That adds timed reads, and no others.

**Rejected.**

- The other assignment in the next driver, without a check. The digests cover only messages, so both assignments pass, and one is wrong.
- The machine stack as the site, as in Python. The compiler can duplicate a call, whose copies would exchange values.
- Evidence for a whole source line. A helper's progress reports would excuse its other callers.
- Ignoring every stack whose number differs. With duplicated calls, 74 of 4,000 random schedules went from a refusal to a wrong value.

**Measured.** 1,000 random schedules of timed reads before 6 messages: 213 refusals before, and none now. In 20,000 schedules with
shared helpers, timed waits and duplicated calls, none went from a refusal or right values to a wrong value.

**Cost.** A walk of the stack and about 19 bytes for each read. A failed driver counts toward the launch's three, and the next ones take up to
three times as long in the hook. With a duplicated call, up to 12% of the schedules went from right values to a refusal, before any delay.

**Still open.** Reads around a timed wait are refused, and so are equally many shifted reads if other threads send, after a change of
`[application]`, or without glibc.

**Tests.** `shifted_reads_resume_only_if_their_own_stack_is_timed` on real processes, the tests of `run_helper_reads`, and the expected
failures `equally_many_timed_reads_without_a_stack_resume` and `reads_around_a_timed_wait_resume`.
