# A reply overtook the outputs that its turn had emitted before it

**Found by** a model that tested the new reply mailbox, which had caused it.

**Symptom.** A client made a request and then polled until `None`. In 13 of 60 rounds it had only part of that turn's 2 MB of outputs.

**Cause.** Replies now have their own pair. A sender's route learns a pair that is used in every round, and routed deliveries leave ahead of the listed ones, such as the second output of a turn.

**Wrong guess.** That the primary streamed the outputs in parts. It streams everything that is parked, the outputs first.

**Fix.** A route learns no reply. Replies then keep their position in the lane.

**What remains.** A reply still passes outputs that wait for the client's window, which is why it has its own mailbox. The manual says so.

**Test.** `reply_follows_the_outputs_of_its_turn`.
