# A run that release `606d2c2` had resumed could not be upgraded

- **Found by** a tester of the area `relaunch`, which was a model.
- **Symptom.** Each driver reported that the unchanged hook made fewer reads.
- **Cause.** The first file had polls before a message that was never accepted, and the second file had fewer of them. Version 2 has no
  `ReplayEnd`, so the surplus stayed and made the match ambiguous.
- **Fix.** That release stored a second value for a key only after its replay. The first such value removes the earlier files' values
  from its message count on. A value for a new key removes none: it may fill the gap of a failed call within the replay.
- **Test.** `polls_before_an_unaccepted_message_are_replaced_by_the_next_file` and `value_that_fills_a_gap_replaces_no_other`.
