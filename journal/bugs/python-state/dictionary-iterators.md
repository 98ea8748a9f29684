# Dictionary iterators were refused, or read a copy

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** An iterator in a reference cycle, or of the keys of unpicklable values, suspended its actor. One of an `OrderedDict` read a copy after a load.
- **Cause.** The first fix for shared iterators saved the dictionary for keys too, needed it complete during the load, and omitted `odict_iterator`.
- **Fix.** Python saves iterators of keys. In a cycle, the others attach to their dictionary at the first `next`. The view and direction of an `odict_iterator` come from its C field `kind`, since equal values make them impossible to infer.
- **Test.** `test_iterator_of_keys_does_not_save_the_values`, `test_iterators_in_a_reference_cycle_are_loaded`, `test_iterator_keeps_reading_its_ordered_dictionary`.
