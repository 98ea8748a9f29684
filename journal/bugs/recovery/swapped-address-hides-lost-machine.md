# One wait needed two declarations after addresses were swapped

- **Found by** a model tester of the area `scale`, as a lead. It repeats with ten machines: all lose power, two stay away, and one of those swaps its address with a third.
- **Cause.** Another member answered at the lost node's address, so the survey did not wait for that node, and the advice named only an unused address. Once
  there was a leader, the lost node's shards waited for it.
- **Fix.** While the controller waits, a silent member that is up in the table, and whose address another member has taken, is awaited too.
  Its declaration omits that address, because the member there may have a newer table.
- **Test.** `advice_names_a_silent_member_whose_address_another_member_has_taken`.
