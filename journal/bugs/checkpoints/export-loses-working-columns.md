# An export lost columns that the previous release had

- **Found by** a tester of the area `tables`, which was a model.
- **Symptom.** A state had only `encoded_hex` if a helper's `__getstate__` returned a tuple without its lock. An `np.matrix` moved to the column `FIELD.$value`.
- **Cause.** A tuple has no names, so the live attributes were rendered, with the lock. NumPy's own attributes were taken for the user's.
- **Fix.** Such an object's attribute that cannot be pickled is text, beside `$state`. The attributes that `np.matrix`, `np.memmap` and `torch.nn.Buffer` set are omitted.
- **Rejected.** Rendering only the tuple, which would drop the named columns. Omitting every library's attributes of an array, which may be its unit.
- **Cost.** An export pickles each attribute that such a tuple omits.
- **Tests.** `test_resource_that_getstate_omits_is_rendered_as_text`, `test_array_subclass_of_numpy_is_rendered_as_an_array`.
