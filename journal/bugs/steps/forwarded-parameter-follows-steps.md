# In a continuation, a parameter that was being forwarded followed the first steps

**Found by** a model that tested pauses.

**Symptom.** A checkpoint at step 62 had a dispatcher with a `wake_when_room` timer. The continuation applied its parameter at step 79, which depends on the host.

**Cause.** A restore holds every retry that may lead to votes, so that `on_continue` reaches a sensor at a fixed frame. The hold then ended for the retries and the steps at once.

**Fix.** It ends in two stages. The retries run first, until they are done or wait for room again, which changes no step's votes. Then the steps run.
After `launch.client_timeout` the steps run with a warning, since a chain of retries may never block.

**A gap,** found by reading and then reproduced. If the hold ended with `run_to_step` or `pause_steps`, the hook's own limit took over the held retries, and released them together with the steps.
Before a later step they now run first, as above. A pause at the current step keeps them held, so that its messages reach a sensor at a fixed frame, and they run first when it ends.

**Cost.** With a blocked sensor, the first step waits until its queues are full again, and 1 s more.

**Test.** `test_forwarded_parameter_precedes_the_steps_of_a_continuation`.
