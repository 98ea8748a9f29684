# A short gap in the input is `stalled`

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** The verdict was `stalled` about 3 s after a remote readout's last step.

**Cause.** When the readout's report expired, the whole wait of the encoders counted at once.

**Status.** The reports are [removed](unrelated-readout-hides-stall.md), so this is a case of the open bug of [a layer ahead
of a remote recipient](early-layer-reported-stalled.md).

**Test.** The expected failure `test_layer_that_is_ahead_of_a_remote_recipient_is_not_stalled`.

**Fixed** later, with the voters' keys in each node's status: see "Actors that are ahead" in `../../design/health.md`. The tests now pass.
