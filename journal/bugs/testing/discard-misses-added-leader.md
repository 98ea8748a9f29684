# The simulated discard command missed a leader on an added machine

`accepted_sends_survive_whichever_generation_is_later` timed out in seed 12, with the early send: the discard was never applied.

A discard request is not forwarded, so it must reach the leader of the kept generation directly. The simulator's administrator knew the two
addresses of the creation, and the members of the later generation, whose table it had adopted. The kept generation was the earlier one, and its
added machine had won the election. No request reached that machine.

The first guess was that the client does not redial after a restart. It does, but only the addresses that it knows.
The real command cannot get into this state: it requests the status of every listed address, and refuses while a member of either generation has not
answered. The simulated command now also connects to every address of the current cluster file. The scenarios, seeds and limits are unchanged.
The scenarios in which a failed discard must have no effect are stricter, because their requests now always reach the leader.

With an outdated cluster file, the real command's refusal named a running node and asked to start it. It now also says to list the node.
