# An actor that removed its last voter stopped the model

**Found by** a model tester of the area `steps`.

**Symptom.** One of 26 cells called `set_voters({})`. The others kept voting for it, and stopped for good about 100 steps later.

**Cause.** A vote was discarded only once its recipient had passed its step. Without steps the backlog grew until it paused
every voter.

**Fix.** The queues of such an actor grow to a bound for its shard. An actor that skips to a step which the run never reaches
needs no queue, and `timeouts.unused_votes` discards the oldest votes of those that do not.

**Failed attempt.** That timeout was on by default, which lost the votes of paused actors. `paused-actor-loses-votes.md` shows why no
rule serves both beyond the bound.

**Cost.** Up to half of `shard_inbox_bytes` in each shard with such actors.

**Test.** `crates/seqmail/tests/unused_votes.rs`.
