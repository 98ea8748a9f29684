# A source looked late between a wait for room and its turn

- **Found by** one of 200 simulator seeds of `paced_source_on_a_node_without_its_recipient_is_not_late`. Later builds passed it by their timing.
- **Symptom.** A paced timer was reported 2.5 s behind in a run that kept its step rate.
- **Cause.** A source's lateness is excused while it waits for room. That flag is cleared when it is woken, so a sample between then and the end of its turns had no excuse.
- **Fix.** The excuse holds for every timer that was due when the wait ended.
- **Cost.** 16 bytes for each actor that has waited with a due timer.
- **Test.** That test and `paced_source_that_outruns_a_step_rate_is_not_late` also sample after every event for 2 s, which fails seed 0 without the fix.
