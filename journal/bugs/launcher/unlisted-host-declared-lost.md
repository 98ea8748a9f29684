# An unlisted host was declared lost

**Found by** an audit of the tests, and reproduced by a tester of racks. Both were models.

**Symptom.** A relaunch omitted a host, and another host had an old disk. The run was `healthy` without the omitted host's commits. A killed `--local 5` launch that was resumed without that flag
could also declare two machines lost that it ran itself.

**Cause.** The driver declared every awaited machine that its command did not list.

**Fix.** It declares only the hosts of `--declare-lost`. A wait for any other is logged with that flag, and so is the failure after `launch.client_timeout`.
Committed positions in the run directory were rejected: they trail the commits, so they would only narrow the loss.

**Cost.** A relaunch without a dead host may need the flag.

**Test.** `launch_declares_a_host_lost_only_on_request_and_fails_if_it_had_commits`.

**A gap,** which a model suspected from reading. The driver's first call timed out before its monitor did, so the launch's error named only an unreachable address.
Every failure of a driver now has the monitor's advice. See `failure_of_a_launch_names_the_awaited_host`.
