# Why `get_accepted_count` counts requests

A model tester listed it as a lead: a feeder that resumes at `values[get_accepted_count(recipient)..]` skips one value for each request
that its name has made to that recipient.

The count stays as it is:

- A request is a message on the same pair, and can change the actor's state. After a restart, only this count says whether one with an
  unknown outcome was accepted. Without requests in it, a client would repeat one that had been handled.
- A Rust request is an ordinary message with a `ReplyTo` inside, so stored counts cannot be split.
- A second count would not help a feeder that also sends that recipient another kind of message.

A name is the unit of a sequence, so `docs/client.md` and `docs/python.md` tell such a feeder to use a second name. `python/tests/test_actors.py`
asserts that a request counts.
