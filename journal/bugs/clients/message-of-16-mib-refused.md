# A Python `bytes` message of exactly 16 MiB was refused

- **Found by** a model that tested the clients.
- **Symptom.** `RefusedError` for a message of the documented maximum size.
- **Cause.** The limit counted the message's header. The same held for a request, a pickle's framing and the length of a Rust `Vec`.
- **Fix.** The limit has 1 KiB more for those.
- **Rejected.** A limit for each encoding, which the runtime's core does not know.
- **Cost.** `TooLarge` starts 1 KiB later.
- **Tests.** `test_bytes_message_of_16_mib_is_accepted`. `messages_of_16_mib_keep_their_order_through_a_failover` checks both sides of the new limit.
