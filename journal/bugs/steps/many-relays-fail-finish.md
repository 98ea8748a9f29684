# A closed loop with many relays failed for its own lead

**Found by** a model tester of the area `voting`.

**Symptom.** An agent with 16 environments and a lead of 2 failed its launch after 30 steps.

**Cause.** The test for a loop subtracted the agent's sends to all relays from the votes of one.

**Fix.** A step actor counts each turn's most sends to one recipient. The sum over all recipients is not needed: where their messages
meet again, the trace follows whole types and finds the input.

**Not fixed.** Many agents that each send one environment a registration and a lead still fail a run with fewer steps than the sum of
those messages. The suggested maximum over the senders would excuse the frames that several cells forward to one sensor, which give
the same counts. A lead that reaches a relay through several actors fails too.

**Test.** `test_lead_may_stay` in `python/tests/test_finishing_leads.py`. Its cases `many-agents register` and `routers` are expected
failures.
