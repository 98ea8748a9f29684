# A client that only connects ends a generation's idleness (open)

- **Found by** a model that tested the area `halves`.
- **Symptom.** After two wrong declarations, the earlier half accepted a send. In the later half, a new process connected under a name that had
  sent before the fork, and only read. The later half won, and the send was reported as lost.
- **Cause.** A new client has confirmed no sends, so `SessionOpened` tells it of all that its name has made. That
  [ends the idleness](idle-generation-displaces-writes.md), even if both histories have those sends.
- **Fix.** None was written, because each small one is unsafe.
  - Exempting new clients: a send that is only in the primary's journal at the partition commits with the takeover. A restarted client
    takes it for accepted and never repeats it, yet the generation would be idle, and could be displaced.
  - Comparing with the name's count at the fork: that count includes the same send. It takes the count that both replicas had stored, and
    neither the table nor the journal records that for each name.
- **Test.** `client_that_only_connects_does_not_make_a_generation_displace_accepted_sends` is the expected failure. It also checks that the audit fails.
