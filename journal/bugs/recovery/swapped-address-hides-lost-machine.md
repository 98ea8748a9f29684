# One wait needed two declarations after addresses were swapped

- **Found by** a model tester of the area `scale`, as a lead without logs. The cause was found by reading.
- **Cause.** Another member answered at the lost node's address, so the survey did not wait for that node, and the advice named only an unused address. Once
  there was a leader, the lost node's shards waited for it.
- **Fix.** While the controller waits, a silent member that is up in the table, and whose address another member has taken, is awaited too.
- **Test.** `advice_names_a_silent_member_whose_address_another_member_has_taken`.
