# A keyed Philox generator counted as unseeded

- **Found by** a tester of learning models, a model.
- **Symptom.** `Philox(key=key, counter=step)` suspended every actor of a stack.
- **Cause.** NumPy draws entropy, and then discards it for the key.
- **Fix.** The request is taken back if its `SeedSequence` is gone when the constructor converts the counter. That, and `RandomState(seed)`, no longer count as draws in an event function either.
- **Not chosen.** Any release of the entropy within the call would also match `seed(None)`, which uses it. A generator that is assigned a `state` later still needs a seed, as the error says.
- **Test.** `test_keyed_generator_passes_and_unseeded_one_fails`.
