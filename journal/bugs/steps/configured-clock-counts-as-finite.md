# The finish followed an endless model that a timer drives

**Found by** a model tester of the area `ending`.

**Symptom.** A ring of cells had a sensor that votes for a timer's messages. The finish ran hundreds of extra steps, or failed.

**Cause.** A relay was endless only if a pure clock, and no input, caused its votes. With any other timer it was finite if all step
actors among its causes were, which holds for none. So each cut demanded the ring's newest votes.

**Fix.** A relay behind a timer that is set, or that a step may set again, is finite only until it votes without new input. That test
is now made for each relay. With one total for all, a ticking clock would make the finish drop the last steps of an unrelated sensor.

That alone did not end the chase: the cells that waited for such a relay still counted as stopped, and so as finite. They now count
as able to continue while its timer is set.

**Cost.** Such a model may run a few more steps, until the next tick.

**Test.** `test_ring_that_a_timer_drives_is_stopped` in `python/tests/test_finishing_relays.py`.
