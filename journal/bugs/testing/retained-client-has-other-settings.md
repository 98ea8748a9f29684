# A retained `Simulation.client` ran turns with another simulation's settings

**Found by** a model that tested open simulations.

**Symptom.** With two simulations open, `client = first.client` and a later call of the second made `client.run_to_step` compute with the second's context variables and library settings.

**Cause.** A method of `Simulation` selected the settings for its thread. A retained client, a pending call, a hook's thread and a hook that calls another simulation all bypass that.

**Fix.** The cluster marks the thread each time that it waits or runs there, and the settings follow that mark.

**Test.** `test_retained_client_has_the_settings_of_its_own_simulation`.
