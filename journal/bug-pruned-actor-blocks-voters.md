# An actor that removed its last voter stopped the model

**Found by** a model tester of the area `steps`.

**Symptom.** One of 26 cells called `set_voters({})`. The others kept voting for it, and stopped for good about 100 steps later.

**Cause.** A vote was discarded only once its recipient had passed its step. Without steps the backlog grew until it paused
every voter.

**Fix.** Once such an actor has held up a sender for `timeouts.unused_votes`, it discards its oldest numbered votes whenever
they would pause one. It keeps each pair's newest vote, so a step that needs a discarded one is an error and never a wait. The
finish ignores its votes.

An actor that has left looks like one that has paused and will resume at its next step, and bounded memory cannot serve both for
ever. Discarding on arrival would break every pause, including a model that ends in this way and is continued later. The timeout
keeps pauses working unless they both fill the backlog and last.

**Cost.** The model stands still once for 10 s. An actor that pauses for longer, with voters that run on without it, must keep a
voter or raise the timeout.

**Test.** `pruned_actor_does_not_stop_its_voters_and_never_takes_another_vote` in `crates/seqmail/tests/unused_votes.rs`.
