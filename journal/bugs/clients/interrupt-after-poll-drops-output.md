# An interrupt between `poll` and its assignment dropped the output

**Found by** a model that tested the clients and hooks.

**Symptom.** Under 571 interrupts, a busy loop missed 102 of 100,000 outputs.

**Cause.** An [earlier fix](interrupt-drops-output.md) runs the signal handlers before it takes the message. But the interpreter runs them again after the call, while only its stack has the result.

**Fix.** A `Received` that is freed unused while an exception is being raised returns to the front of its client's queue, unless a later one has been taken. `run.receive` does not do this yet.

**Test.** `test_interrupt_between_a_call_and_its_assignment_loses_no_output` in `python/tests/test_client_outcomes.py`.
