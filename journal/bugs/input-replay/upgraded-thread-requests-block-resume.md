# Requests from threads blocked a run that release `606d2c2` had started

- **Found by** a tester of the area `replay`, which was a model.
- **Symptom.** A new driver reported other input if the threads made their requests in another order.
- **Cause.** One message of version 2 made the run number all later requests across recipients.
- **Fix.** Only a request within the accepted input of version 2 is numbered that way.
- **Test.** `request_after_the_input_of_version_2_is_numbered_by_its_recipient`.
