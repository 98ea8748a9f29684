# SciPy's solvers and samplers did not repeat

- **Found by** a model that tested Python models (`pymodel`).
- **Symptom.** `eigsh` gave other signs in each run of one seed.
- **Cause.** They call `default_rng(None)`, which asks the operating system for entropy.
- **Fix.** In a turn, NumPy gets its entropy from a saved counter of the actor.
- **Rejected.** Drawing from the actor's NumPy stream: `RandomState(5)` and a copy also ask for entropy, which would shift the
  usual numbers after a seed.
- **Cost.** A turn that creates a generator describes the saved generators again.
- **Tests.** `test_turn_settings.py::test_generators_without_a_seed_repeat_in_each_run`.
