# A test cut the power before its host had returned

- **Found by** a model's runs of `declaration_of_a_launch_ends_when_its_host_returns` on a loaded host, in which about one of 150 timed out.
- **Cause.** The test took three controller members for the host's return, which the table also has just after the declaration. The logs show that the host's node had
  not started. The other two rightly continued without it, so no driver asked for a declaration.
- **Fix.** The test waits until all three members answer and none is lost.
