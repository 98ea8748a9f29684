# A distant timer leaked memory with each short one

- **Found by** a model that tested the data path.
- **Symptom.** Three nodes grew by 750 MiB in 70 s, 19 bytes for each timer that fired.
- **Cause.** After each short timer, the actor's distant one was queued again, and its earlier entries stayed until they were due.
- **Fix.** The queue is rebuilt from the actors once it has over two entries for each. An indexed heap would have slowed every timer.
- **Result.** The three nodes stayed between 241 and 247 MiB from the 14 millionth timer to the 62 millionth.
- **Cost.** One visit of an actor for each stale entry, on average.
- **Test.** `short_timers_leave_no_entries_of_a_distant_one` in `shard/scheduler.rs`.
