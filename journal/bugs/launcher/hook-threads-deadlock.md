# A hook thread that waited for room stopped the thread that would make it

**Found by** a model that tested the clients and hooks.

**Symptom.** The faster of two sensor threads blocked the slower for good. So did a sending thread beside `run.receive`.

**Cause.** The wait held the lock of all input, and [one recipient took the whole queue](../clients/held-sends-fill-the-client.md).

**Fix.** A thread waits without that lock, and only for its own recipient. Review found the same deadlock in a resumed run, whose deferred messages were one queue. They now have one for each recipient, which the thread `input-sync` serves in turn.

**Test.** `python/tests/test_hook_threads.py`.
