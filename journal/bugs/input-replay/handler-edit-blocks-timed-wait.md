# An edit of a handler blocked a hook with a timed wait

- **Found by** a tester of the area `drivers`, which was a model.
- **Symptom.** An unchanged Python hook with four records in a loop was refused after `--upgrade-from`.
- **Cause.** With changed code, an equal wait count overrode the order even among the records of one stack.
- **Fix.** One stack's records go by their order. Its reads still go by their wait counts, since the order would refuse timed progress reads.
- **Test.** `records_of_one_stack_keep_their_order_after_an_edit_elsewhere`.
