# Two computing Python turns ran at once

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** 12 to 14 of 48 seeded `LinearSVC` fits differed in each run, without any fault.
- **Cause.** The scheduler starts a second turn beside a slow one, and only the interpreter's lock separated them. liblinear
  releases that lock, and keeps its generator in a C global.
- **Fix.** `turn_lock.rs` lets one thread run actors' code. A holder that sleeps loses the lock, and one that has computed for 2 s
  shares it. Either then pauses before its next Python instruction (`pause_hook.rs`), never inside a native call.
- **Rejected.** A plain mutex lets one sleeping or endless handler stop its node. A change of the scheduler alone misses a turn
  that wakes up and then computes.
- **Cost.** A long native computation delays the other turns of its node even if it releases the interpreter's lock. A turn behind
  a sleeping one starts about 1 ms later.
- **Tests.** `test_turn_lock.py`.
