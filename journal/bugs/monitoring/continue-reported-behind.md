# A run was `behind` after `continue`

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** A model that kept its step rate was `behind` for a second, and the history recorded lost time.

**Cause.** The periods in which the run was stopped counted as lost.

**Fix.** The lost time restarts when the run continues. The tester also saw `stalled` for one poll during a shard move. That is unchanged:
the shard does not commit at that moment, which is the documented meaning.

**Test.** `test_stopped_time_is_not_lost_against_the_step_rate`.
