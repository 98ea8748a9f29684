# A Python handler that overflowed its stack kept crashing nodes

- **Found by** a model that tested the code and the tests in a review (`review`).
- **Symptom.** Six or seven crashes in 45 s, and no lasting suspension.
- **Cause.** In an extension module Rust gives threads no alternate stack, so the signal never reached the turn's marker.
- **Fix.** A worker thread installs one if it has none (`turn_markers/signal_stack.rs`).
- **Cost.** 64 KiB of address space for each worker.
- **Tests.** `test_crashing_handlers.py`, the case `stack_overflow`.
