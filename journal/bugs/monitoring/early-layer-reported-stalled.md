# A layer that is ahead of a remote recipient is `stalled`

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** Encoders that have consumed all their input are a stall, while their one readout keeps its step rate.

**Cause.** A node compares a waiter only with its own recipients.

**Failed attempt.** A node with a long wait asked the others for each type's lowest next step. That [hid real
stalls](unrelated-readout-hides-stall.md), so it was removed. Exempting every type that feeds a step rate would hide them too.
A fix needs the dependencies between actors, not types. The bug is open.

**Test.** The expected failures `test_layer_that_is_ahead_of_a_remote_recipient_is_not_stalled` and
`test_layer_that_is_ahead_of_a_remote_recipient_is_never_behind`.

**Fixed** later, with the voters' keys in each node's status: see "Actors that are ahead" in `../../design/health.md`. The tests now pass.
