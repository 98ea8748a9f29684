# A library's own pickling ended sharing within a state

- **Found by** an audit of the known issues and limits, a model.
- **Symptom.** After a load, a `KDTree` no longer followed its points, nor an iterator its dictionary.
- **Cause.** Both pickle a copy, and the save's check ignored the arrays of such objects.
- **Fix.** Both are saved with a reference. For any other library's object, the check refuses an array attribute that overlaps a writeable array of the user only before the load. Sharing through memory that no attribute exposes is not seen, nor is an `OrderedDict`'s iterator.
- **No fix for a private pointer.** An extension that holds a pointer to an array and one that holds a copy show Python the same attributes and the same pickle. Only the first loads wrongly.
- **Not chosen.** Refusing all three would have broken the common tree beside its constant points.
- **Test.** The former expected failures and the two tests after them in `test_library_pickling.py`.
