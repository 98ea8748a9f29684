# A library's own pickling changes a state or a message (partly open)

- **Found by** a tester of the area `notebooks`, which was a model.
- **Symptom.** After a failover, updates of `self.parameters = [self.model.coef]` no longer reached a NumPy polynomial. A `KDTree` loses its link to its points,
  and a dictionary's iterator to its dictionary. A message `scipy.stats.Normal(mu=5, sigma=2)` arrives as a `StandardNormal` under SciPy 1.17.1.
- **Cause.** These classes copy or change values in their own pickling. The check of a load exempts a library's attributes, and messages have no check.
- **Fix.** Only for polynomials, whose attributes are now saved without copies.
- **Rejected.** Refusing each state whose library object copies an array that the state also holds. A `KDTree` beside its unchanging points is such a state,
  and works. A save cannot know whether the array will change. Assigning the shared array after the load does not reach native fields.
- **Tests.** `python/tests/test_library_pickling.py`, with an expected failure for each of the three open cases.
