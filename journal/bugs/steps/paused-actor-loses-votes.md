# An actor that paused without voters lost its oldest votes

**Found by** a model that reviewed the fix in `pruned-actor-blocks-voters.md`. The simulator's step models then showed it in 6 of 400 seeds.

**Symptom.** A cell called `set_voters({})` while its sensor ran on, and named it again 14 s later. It was suspended, and the accepted
votes were gone. In release `606d2c2` the sensor waited.

**Cause.** `timeouts.unused_votes` took an actor that had held up a sender for 10 s for a removed one.

**No rule serves both.** Take two runs in which a cell removes its voters, and they send more than its shard can store. In one, a client
sets the voters again a time T later; in the other, never. Until T they are identical, and T is arbitrary. Discarding breaks the
first run, waiting stops the second, and storing everything has no bound. Only the program knows which run it is.

**Fix.** Waiting loses nothing and can be repaired, so the timeout is off by default. The queues of such actors grow to half of their shard's
inbox, and then their voters wait as for any slow actor. A program declares a removal with `skip_to_step`, which discards by step number
and not by time. A run that has stopped can also be resumed with the timeout set.

| Rejected | Why |
|-|-|
| Discard beyond a size, without a timeout | Whether a pause survives then depends on its voters' speed. |
| An empty `set_voters` removes in a step, and pauses in a message | A cell that pauses itself after 100 steps, until a client has evaluated it, would lose its streamed input. |
| Always require `skip_to_step` to resume | It breaks every short pause, and votes for the new step can still precede the call. |

**Cost.** Up to half of `shard_inbox_bytes` in each shard with such actors. A removal or a late start without `skip_to_step` stops its
voters at that bound: after about 10 minutes for one actor with 25 votes of 200 bytes, ten times a second.

**Tests.** In `crates/seqmail/tests/unused_votes.rs`: `actor_that_resumes_after_a_long_pause_without_voters_takes_every_vote` and those after it.
