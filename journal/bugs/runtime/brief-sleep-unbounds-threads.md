# Actors that computed and then slept stopped healthy ones for seconds

- **Found by** a model that tested voting.
- **Symptom.** Beside 100 actors on one core that computed for 40 ms and then slept for 30 ms, a request to an idle actor took 4.6 to 7.2 s.
- **Cause.** [An earlier fix](blocked-turns-delay-healthy-ones.md) counted a computing turn as blocking after 16 ms of sleep, and the actor was recorded
  with its last role. The next turns of all such actors started at once, computed, and stopped the loop.
- **Fix.** A sleep only keeps a turn from stopping the loop. The actor is still recorded as computing, and a turn that was given a core keeps it,
  [except in Python](sleeping-turn-stops-quick-actors.md).
- **Rejected.** Freeing that core during the sleep: turns that compute again afterwards would accumulate.
- **Cost.** Other slow turns that compute wait for such a sleep, for up to 2 s, as they did before the earlier fix.
- **Tests.** `actor_that_computes_and_then_sleeps_is_recorded_as_computing` and `turn_keeps_its_assigned_core_while_it_sleeps` in `node/scheduler.rs`.
