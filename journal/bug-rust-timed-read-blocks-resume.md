# Equally many timed reads block the resumption of a Rust hook

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** A new driver that made as many progress reads as before, after other waits, was refused.
- **Cause.** The refusal of [an earlier fix](bug-rust-timed-wait-permutes-records.md). Reads that input depends on, around a timed wait, give the same log.
- **Still open.** Without the refusal, those reads get permuted values with status 0, which is worse. Reads inside `wait_until` are not affected.
- **Test.** The expected failure `equally_many_timed_reads_without_a_stack_resume`.
