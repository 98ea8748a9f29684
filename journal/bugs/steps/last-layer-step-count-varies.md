# A layer ran its last step or not, by timing

**Found by** a model tester of the area `leads`.

**Symptom.** Cells ran 10 steps and gave a readout layer the votes for 11. Equal launches exported 10 or 11 readout steps.

**Cause.** A ready step counted as backlog only if one of its voters had run more steps.

**Fix.** Every step runs that a finite voter has voted for (`last-input-dropped.md`). Cycles among types would be the wrong
test: a recurrent layer is in one, and so are layers that share a class.

**Cost.** None.

**Test.** `test_slow_layers_take_every_vote_of_a_model_that_has_stopped` in `python/tests/test_finishing_steps.py`.
