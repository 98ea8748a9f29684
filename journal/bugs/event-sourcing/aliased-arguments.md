# `apply` computed with a stale copy of an aliased array

- **Found by** a tester of results and event-sourced values, a model.
- **Symptom.** `weights.apply(traces[-1], traces)` gave 10 where plain calls give 15. `weights.apply(weights.value)` differed too.
- **Cause.** Each argument is copied alone. The function ran again on the originals only if an object's copy had changed, and the overlap check saw
  only arguments that are arrays.
- **Fix.** It also runs again if an array has changed beside a mutable object, or if an argument can hold a view of the value. As before, the event
  is recorded only if both runs agree.
- **Cost.** Those calls run twice. That includes a call with a list, a tuple or a dict while any view of the value is alive.
- **Later.** A stack's function still got a copy of a view of the stack. Now a row whose arguments include a view of that row runs again on their rows, in place.
  `test_a_view_of_a_stack_as_an_argument_follows_the_call` was the expected failure.
- **Tests.** `test_a_changed_array_that_another_argument_contains_has_the_result_of_a_plain_call`, `test_a_view_of_the_value_as_an_argument_follows_the_call`.
