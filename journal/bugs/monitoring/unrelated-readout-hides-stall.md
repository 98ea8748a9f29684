# An unconnected readout hid a stall

**Found by** a tester of the area `parsers`, which was a model.

**Symptom.** A ring that had stopped for a missing vote was `healthy` while the readout of another ring ran.

**Cause.** One actor of a downstream type at a lower step, on any node, excused the waits on every node.

**Fix.** Nodes no longer exchange next steps. A node still lets its own actors of a type stand for the recipients, so the stall is
reported by the nodes that have a waiter and no such readout.

**Cost.** [A layer ahead of a remote recipient](early-layer-reported-stalled.md) is a false stall again.

**Test.** `test_unconnected_readout_does_not_hide_a_stall`.
