# Open: part of a stored cached result draws from the actor's stream

- **Found by** a model that tested the area `copies`. Release 606d2c2 has the bug too.
- **Symptom.** Actors store one cached list of 1,500 neurons, and each gets another value for the last one's random `cached_property`, without an error.
  An instance in a set does the same. The tester's numbers were equal with and without a restart.
- **Cause.** Only the first 1,000 objects of a result [get a key](lazy-weights-change-in-failover.md), and none in a set. A draw in another instance is a `StateError`
  while it is watched. A loaded copy is not watched, and the rollback after that error loads one.
- **Not attempted.** Without the limit, the paths of a chain take quadratic memory, and an element of a set still has no stable position.
  A fix needs keys of a fixed size, and a saved marker that makes the copy of an instance without a key repeat the error.
- **Test.** `test_every_instance_of_a_stored_result_gets_the_same_numbers`, an expected failure.
