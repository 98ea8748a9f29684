# One thread's refusal opened a gap in another thread's pipeline

Found by a model that tested the `clients` area. A monitoring thread's request was refused while a feeder pipelined
through the same client. The actor handled frames 0 to 40, 179 to 239, and then 41 to 239.

**Cause.** The core keeps one unseen refusal for each recipient, and any caller's `wait` removed it.

**Fix.** `client/refusals.rs` also keeps one for each sending thread and recipient. A blocking call of that thread does
not remove it while the pipeline's first refused `PendingSend` exists, unless the thread then reads the accepted count.

**Rejected designs.** Keeping the one entry until its earliest send is waited for does not protect a second feeder.
Refusing all threads until each has seen its refusal lets two feeders refuse each other without end. The client cannot
tell two sequences from one that moves among threads, so the sends of one pipeline must now start on one thread.

**Test.** The two tests `..._opens_no_gap_in_a_pipeline` in `crates/seqmail/tests/client.rs`.
