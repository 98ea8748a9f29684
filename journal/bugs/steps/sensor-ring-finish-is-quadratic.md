# The finish took quadratic time and memory for a ring of sensors

**Found by** a model tester of the area `ending`.

**Symptom.** With 16,000 sensors that pass input to a neighbor, the driver had 1.2 GiB and had not finished after 151 s.

**Cause.** Each sensor's trace of causes visited and stored the whole ring.

**Fix.** The traces of a cut share a limit of 262,144 senders, with at least 16 for each relay. Beyond it, a trace follows actor types.
If a timer or step sends along those, the relay is finite only until it votes without new input.

**Cost.** In a large model, a relay behind a longer chain is judged by the types on that chain, and not by its actors.

**Test.** `python/tests/test_finishing_scale.py`.
