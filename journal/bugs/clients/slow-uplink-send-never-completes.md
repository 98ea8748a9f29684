# A long send over a slow uplink never completed

Found by a model that tested the `clients` area. A client with one unacknowledged output sent 600 KB at 1 Mbit/s. After
40 s it had transmitted 5 MB, and the outcome was unknown.

**Cause.** The node sent nothing while it received the frame, and the client's probe was behind that frame. The client
closed the connection as silent and doubled its timeout, but the repeated output of each reconnect reset it.

**Fix.** A node sends `Response::Receiving` every 500 ms while parts of one client frame arrive. The send now takes 5.0
s. Keeping the doubled timeout would still have cost three transmissions.

**Test.** `client_transmits_a_long_send_once` in `crates/seqmail-sim/tests/scenarios/slow_links.rs`.
