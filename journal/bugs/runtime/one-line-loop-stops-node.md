# On Python 3.11, `while True: pass` stopped all turns of its node

- **Found by** a tester of the area `learning`, which was a model.
- **Symptom.** Requests to healthy actors and checkpoints timed out.
- **Cause.** The line compiles to one jump to itself, which raises no line event, so the trace function never paused the holder of the turn lock.
- **Fix.** The pause hook also enables opcode events in the holder's current frame.
- **Test.** `test_loop_of_one_instruction_shares_the_node`.
