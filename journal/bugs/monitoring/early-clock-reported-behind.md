# A model was `behind` for good because one of its clocks had started earlier

- **Found by** a tester of the area `ending`, which was a model.
- **Symptom.** Each step ran as soon as its last vote had arrived, and `status` said `behind by 3 s`.
- **Cause.** An earlier fix took the oldest vote of any clock for late.
- **Fix.** An actor that keeps up with one of its clocks is not late.
- **Test.** `model_that_keeps_up_with_its_later_clock_is_not_behind`.
