# A trivial Python actor waited for the whole queue of computing actors

- **Found by** a model that tested the area `journalcheck`.
- **Symptom.** Beside 40 actors per node with turns of 100 ms, a timer of 200 ms fired 8 times in 20 s, with gaps of 4.9 s.
- **Cause.** [The turn lock](computing-turns-overlap.md) makes a turn wait for a whole computing one. The watchdog saw that wait as a
  stall, so the trivial actor was recorded as computing, and its next turn queued behind all slow actors.
- **Fix.** The lock reports each wait (`lock_wait.rs`). An actor is slow only if its slice, less the waits, was long enough to stall.
  The threads' roles and limits are unchanged.
- **Incomplete attempt.** With that alone, an actor whose turns took just over 1 ms stayed slow for good after one long turn. Under a global
  lock, a computing actor is now quick again after a turn below the watchdog's period of 4 ms.
- **The same mistake.** The duration of the check of globals included the wait too. Its interval is 30 times that, so turns that needed
  the check were held until the queue of slow actors was empty.
- **Rejected.** The thread's CPU time, which would make a sleeping actor quick.
- **Limit.** A quick turn that the kernel preempts for 4 ms probably still counts as slow, and its actor then queues once. On an overloaded
  host, the timers fired 46 to 80 times in 20 s, and three of four runs still had a gap of 2 to 5 s. Subtracting the thread's time in the
  kernel's run queue has not been tried.
- **Test.** `test_wait_for_the_lock_does_not_queue_a_quick_actor_behind_the_slow_ones` in `test_turn_lock.py`.
