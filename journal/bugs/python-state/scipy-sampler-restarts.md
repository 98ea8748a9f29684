# SciPy's samplers drew other numbers after a failover

- **Found by** a model that tested Python state (`pystate`).
- **Symptom.** A `DiscreteAliasUrn` in a state repeated its numbers, or drew unseeded ones. Draws from a global one were not reported.
- **Cause.** It pickles its constructor's arguments, and not its generator. Without a seed, that generator shares the bit generator of the actor's stream.
- **Fix.** It is saved with its generator, and the stream's bit generator by reference. A global one's generator is watched, as is that of NetworkX's `Random`.
- **Cost.** One dictionary lookup in each save of an actor that has streams.
- **Test.** `test_scipy_sampler_continues_after_a_restart`.
