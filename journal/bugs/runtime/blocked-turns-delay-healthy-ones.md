# Actors that blocked together delayed healthy ones

- **Found by** a model that measured the handler threads.
- **Symptom.** 400 first blocking turns delayed the next by 4 to 8 ms each. In Python, on a loaded machine, healthy turns waited over a minute.
- **Cause.** The loop started one turn for each stall that the watchdog noticed. Also, a thread that was runnable at its stall counted as computing
  for 2 s, even if it then slept. Under a global lock so did the next one, and two such threads stop the loop.
- **Fix.** Each unexpected blocking stall starts three more turns on their own threads, up to 32 at once. Under a global lock the limit is 3, and only
  while no turn ends, since a wait for the lock looks like blocking. Computing turns [no longer stop the loop](brief-sleep-unbounds-threads.md) once all of them have slept for 16 ms.
- **Cost.** Up to 32 quick turns are handed to another thread after a stall.
- **Second fix.** The limit of 32 rises to the number of turns that have just blocked, so the threads double with each pass. Behind 1,800 blocking turns, a request took 217, 226 and 252 ms
  instead of 639, 652 and 676 ms, alternately, on four cores of a host at a load of 120. As many first turns as have been blocked for less than 2 s can now compute at once.
- **Limit.** The healthy turn is of the same type and last in the queue, so 1,800 threads must start before it. In Python each turn must also be seen to sleep before it loses the turn lock.
  The expected failure that demanded 100 ms of wall time is replaced by counts of passes.
- **Tests.** `actors_that_block_together_share_the_passes_of_the_watchdog` and `threads_that_wait_for_a_global_lock_do_not_multiply` in `node/scheduler.rs`.
