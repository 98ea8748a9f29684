# A cached method gave every object the same random value

- **Found by** a tester of the area `pyprocess`, which was a model.
- **Symptom.** None of 300 neurons was inhibitory, where a fifth should be, without an error.
- **Cause.** An earlier fix runs such a method twice to see whether its result is random. Both runs had fixed numbers, so a Boolean that agreed once agreed for all objects.
- **Fix.** The second run gets new entropy. A discrete result can still agree by chance for a few objects. Whether a generator has advanced would decide it, but
  the hook that supplies its seed never sees the generator.
- **Test.** `test_discrete_draw_for_other_objects_is_refused`.
