# A turn waited for all its recipients to have room at once

- **Found by** a model that tested pacing.
- **Symptom.** A dispatcher's timers kept eight workers busy. Its `stop` message, whose handler multicasts to them, was unhandled after 100 s.
  A paced timer starved likewise, and a light sender's multicast to six overloaded workers waited 30 s.
- **Cause.** Retries, paced timers, steps and relays needed room at every recipient in one snapshot. Independent queues rarely have that.
- **Fix.** A wait keeps its list of blockers, and drops each that has had room. A retry is exempt from the backlogs of all recipients that it has
  waited for, also after its wait has expired. The last blockers must have room when the turn starts, so a wait for one queue is unchanged.
- **Rejected.** Stopping the actor's other timers meanwhile would not help if other senders fill the queues.
- **Cost.** A recipient that has filled again gets one more turn's sends for each time that it had room. A waiting actor stores its blockers.
- **Tests.** `seqmail/tests/busy_recipients.rs`.
