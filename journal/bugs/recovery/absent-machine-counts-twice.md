# One absent machine with two addresses stopped a restart

**Found by** a model that tested the new survey before an election, which had caused it.

**Cause.** The table and the cluster file spelled the machine's address differently. The survey took the file's for a second silent machine, which it does not tolerate.

**Fix.** Each silent member whose address the cluster file lacks accounts for one unknown silent address. That was [too generous](new-machines-pass-for-retired-ones.md).

**Test.** `absent_machine_with_two_addresses_counts_once`.
