# A clock that jumped ahead fired relative timers early

**Found by** the model that wrote the conversion of timers between clocks.

**Symptom.** A timer with a delay fired as soon as a step of its machine's wall clock passed its due time.

**Cause.** Due times are wall times, and were converted only when a shard moved.

**Fix.** A node compares its wall clock with its monotonic clock at every reading. After a jump ahead of over 50 ms, it moves
the relative timers of its primaries by as much, and records its new offset for their successors.

A jump that no running primary has seen still shortens a delay: one during a restart or between a checkpoint and its restore, or
one on a replica within 5 s before it takes over. Such a jump looks exactly like elapsed time. Starting each delay again instead
would keep a long timer from ever firing in a run of short allocations.

**Cost.** A machine's suspension no longer counts toward a delay. Each jump costs one pass over the node's timers.

**Test.** `relative_timer_keeps_its_delay_when_the_clock_of_its_machine_jumps_ahead` in
`crates/seqmail-sim/tests/scenarios/clocks.rs`.
