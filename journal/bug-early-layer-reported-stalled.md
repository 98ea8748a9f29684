# A layer that was ahead of a remote recipient was `stalled`

**Found by** a tester of the area `tables`, which was a model.

**Symptom.** Encoders that had consumed all their input were a stall, while their one readout kept its step rate.

**Cause.** A node compared a waiter only with its own recipients.

**Fix.** After a wait of a quarter of `timeouts.stall` that no local recipient explains, the node asks the others for each type's lowest
next step. Exempting every type that feeds a step rate was rejected, since it could hide a real stall. Asking at once was rejected too:
every failover would make all nodes query each other. The model is therefore still `behind` until the first answer (the expected failure
`test_layer_that_is_ahead_of_a_remote_recipient_is_never_behind`).

**Cost.** A node with such a wait sends one query a second to every node.

**Test.** `test_layer_that_is_ahead_of_a_remote_recipient_is_not_stalled` and
`test_layer_is_stalled_once_its_remote_recipient_has_caught_up`.
