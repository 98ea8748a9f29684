# `Simulation` timed out instead of skipping idle time

- **Found by** a tester of step control, a model.
- **Symptom.** With steps over 30 s apart, `run_to_step` and `finish` failed.
- **Cause.** The timeouts counted simulated time, although a timer or a rate-limited step was pending.
- **Fix.** The waits ask the simulated nodes for their next wakeup. `run_to_step` extends its timeout past it, if it is within a day, and up to 100 times without a step.
- **Not chosen.** Without those bounds, any periodic timer would turn a wiring mistake into a hang.
- **Test.** The tests `test_wait_outlasts_...` and `test_waits_outlast_...` in `test_simulation_waits.py`.
