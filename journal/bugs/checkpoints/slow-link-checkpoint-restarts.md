# A checkpoint restarted whenever one part took over 30 s

- **Found by** a model that tested the area `witness`.
- **Symptom.** A 9 MB state at 250 kB/s was transferred again and again.
- **Cause.** A node drops the snapshots of a client that is silent for 30 s, and a client sent nothing while a frame arrived.
- **Fix.** The client reports `Receiving`, as a node does. The timeouts of a checkpoint's part and of a restore's round start again while a
  long frame is in transit.
- **Failed attempt.** Renewing the snapshots whenever the node's send queue drained. A part that fits the socket's buffer drains at once.
- **Tests.** `checkpoint_keeps_its_cut_while_one_part_takes_50_seconds` among the simulator's scenarios, and
  `transfer_lasts_until_the_next_response_or_the_end_of_its_connection`.
