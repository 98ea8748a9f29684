# A wait for the turn lock passed for blocking

**Symptom.** A quick Python actor waited 1 s for each turn, behind 20 actors that compute for 50 ms. It happened in 8 of 36 runs on Python 3.14 on a busy host, and lasted for good.

**Wrong guess.** That preemption made the quick actor count as slow. Up to 24 spinning processes on two cores did not reproduce it on Python 3.11.

**Cause.** The watchdog samples a stalled thread's state once. A thread that waits for the lock sleeps, so its actor counted as blocking unless another turn counted as computing.
Once none did, all 20 had threads, all waited at their sample, and the quick actor queued behind them at the lock.

**A fix that failed.** Classifying a turn by its CPU time at its end: the next turn waited at its sample again, and 7 of 22 runs still failed.

**Fix.** The watchdog samples a turn outside the loop only once it has the lock.
