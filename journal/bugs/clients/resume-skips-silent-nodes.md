# `resume --all` succeeded without the silent nodes' actors

**Found by** a model tester, as a lead from the code.

**Symptom.** The command exited with 0 while actors stayed suspended on a node that had missed one poll of a second.

**Cause.** It took the suspended actors from the nodes that had answered that poll.

**Fix.** It resumes those first, then waits for every shard's primary, and fails after its timeout. A listed actor that the poll has
missed is looked up at its own shard.

**Cost.** One more poll.

**Test.** `resume_all_fails_while_a_shard_does_not_answer`.
