# An `EventSourced` with a Numba function suspended its recipients

- **Found by** a tester of learning models, a model.
- **Symptom.** The send committed, and each recipient in another process failed to decode it.
- **Cause.** The pickle held the function. Numba pickles its functions by value, so the loaded one was not the one that its name finds.
- **Fix.** The pickle names the function, as a saved state does. Earlier pickles load as before.
- **Test.** `test_a_pickle_names_a_function_that_pickles_itself_by_value`.
