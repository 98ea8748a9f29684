# A launch's input waited for its own later hook

- **Found by** a model that tested backpressure.
- **Symptom.** `on_start` sent 100 MB to an actor whose outputs only `finish_when` received. The launch never ended.
- **Cause.** The actor waited for the launch's client, and `run.send` for the actor, without a timeout. No suspension ended the launch.
- **Fix.** The monitor fails the launch, with a checkpoint, once a send has waited for `launch.client_timeout`, a client name of the hooks has been
  full and idle for as long, and an actor waits for room. A full client alone is no error, since the hook may be busy.
- **Still open.** The program fails instead of finishing, and a hook that waits in another call gets only warnings.
- **Tests.** `python/tests/test_launch_deadlock.py`.
