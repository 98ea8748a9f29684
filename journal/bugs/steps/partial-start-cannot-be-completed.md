# A partial `start_model` could not be completed

**Found by** a model tester of the area `history`.

**Symptom.** During an outage of 36 s, the call started 119 of 120 actors and failed. Repeating it suspended those 119.

**Cause.** The call continued after a send had timed out, reported one failure of many, and left the other refusals unseen. A second start was always an error.

**Fix.** An actor stores the CRC-64 of the message that has started it, and no handler gets a later copy. The call stops at the first send that finds no room,
acknowledges every refusal, and reports a timeout as such, since one send's `pending` says nothing about the rest.

| Option | Outcome |
|-|-|
| `start_steps` ignores an equal `Start` | A Rust handler has reset its state by then, and other parameters would pass |
| The client remembers what it has started | A new process could not complete the start |
| Retrying refusals inside the call | It would also hide the refusal of the thread's earlier message, and so leave a gap |
| A digest of the message | Chosen. It is the message of the turn that contains the encoded `Start`. |

The digest takes an unused field of `EdgeHistory`, so no stored layout changes.

**Cost.** A checksum of each ordinary message of a started actor. An actor that an earlier release has started has no digest. Rust's `start_reduction` returns `StartError`.

**Test.** `crates/seqmail/tests/repeated_starts.rs`, and `test_second_start_fails_unless_it_is_equal` in `python/tests/test_simulation.py`.
