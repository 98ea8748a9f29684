# A move evicted the node that it gave a role

- **Found by** seed 72002873 of the simulator, in which slow links evicted a running node 40 ms after a table change.
- **Cause.** Nodes that are no partners answer up to three times less often. When a table made them partners, the silence so far was judged by the partners' shorter timeout.
- **Fix.** A partner's timeout starts no earlier than its role.
- **Cost.** A node that fails just before it gets a role is reported by its new partners up to 800 ms later. Its old ones report it as before.
- **Test.** `timeout_of_a_new_partner_starts_with_its_role`.
