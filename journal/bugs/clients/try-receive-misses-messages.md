# `try_receive` returned `None` although messages had arrived

**Found by** a model that ran `reply_follows_the_outputs_of_its_turn` under CPU load: one round had none of its 20 outputs.

**Cause.** It only tried the client's lock, for the Python binding's sake, and the client's own thread still held that after it had resolved the reply.

**Wrong guess.** That the reply had overtaken the outputs in the node.

**Fix.** It waits for the lock. The binding has a method of its own.

**Test.** `try_receive_returns_an_arrived_message_while_another_thread_uses_the_client`.
