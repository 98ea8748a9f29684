# `async` handlers and hooks were skipped with status 0

Found by a model that tested the `reports` area. A decorated `async def handle` consumed 100 messages without running,
and an `async` `on_start` or `on_finish` did nothing.

**Cause.** Registration inspected only the outermost function of a handler, and no hook. The returned coroutine was
discarded.

**Fix.** Hooks get the check at registration too. Since a decorator hides the kind of function, a handler, hook or
condition that returns an awaitable or a generator also raises `TypeError`. The actor is suspended with its messages
kept, or the launch fails.

**Test.** `python/tests/test_deferred_calls.py`.
