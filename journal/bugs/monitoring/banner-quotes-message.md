# A failed launch's banner quoted a message, and hid the exception

**Symptom.** The verdict's details were the last 20 lines of the outcome. For a suspended Python actor those include `Input:` with the
message. The dashboard shows the first four of them, which ended before the exception.

**Fix.** The verdict and the history have the first and the last line of the cause, and the launcher's advice. `outcome` prints all of it.

**Test.** `a_failures_summary_has_its_exception_and_no_message`.
