# Python actors that computed and then slept delayed trivial ones for seconds

- **Found by** a model that tested parked messages.
- **Symptom.** Beside 30 actors that computed for 20 ms and then slept for 1 s, a trivial actor had 2 turns in 15 s.
- **Cause.** [An earlier fix](brief-sleep-unbounds-threads.md) let a sleeping turn keep its assigned core, and a Python node has one. Every turn that stalled
  during the sleep counted as contending for the lock, so its actor was recorded as computing and waited for the sleeps of all the others.
- **Fix.** Under a global lock, a sleeping turn frees its core. Its actor is still recorded as computing.
- **Cost.** Python turns that compute again after a sleep can accumulate and share the lock, as before the earlier fix.
- **Test.** `sleeping_turn_frees_its_core_under_a_global_lock` in `node/scheduler.rs`.
