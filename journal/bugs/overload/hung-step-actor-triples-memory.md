# A hung step actor tripled each node's memory

**Found by** a model that tested large Python step models.

**Symptom.** Four nodes run two components of 600 and 400 actors, with eight votes of 32 kB each. One actor of the second hangs at step 5. The largest node took 1.4 to 2.0 GiB,
against 0.6 without the hang, and 0.9 with it at `2330046f`. No result was wrong.

**Cause.** [The fix for parked votes](votes-beyond-the-window-are-parked.md). A stopped actor's vote keeps every later section of its lane unacknowledged. The lanes were extended
while votes were a quarter of those bytes, to three times as much: twelve steps, in three replicas of the senders' outboxes.

**Fix.** Running steps leave at most `1 + 2 * delay` steps of votes unacknowledged. Beyond that a shard withdraws its extensions, and the oldest votes are parked. Two runs of the script then had 1.1 GiB, which is 1.9 and 2.1 times
their controls; it allows 2. A lower bound would park the votes of a shard that is one step behind its voters.

**Rejected by reasoning.** Counting only sections that are not finished: while the stop spreads, nearly every section has a waiting vote. Counting the other actors' steps: a fast, small component would have a large one parked.

**Cost.** Beside a stopped component, a large model's steps are slower until that component's votes are parked: by 1.7 times in the simulator.

**Test.** `hung_step_actor_beside_a_running_component_keeps_few_steps_in_the_outboxes`: the outboxes peak at 3.9 times those without the hang, and at 5.6 without the fix.
