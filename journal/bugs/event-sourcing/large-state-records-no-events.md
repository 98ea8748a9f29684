# A state above 96 MiB never recorded events

- **Found by** a tester of learning models, a model, as a lead.
- **Symptom.** On a loaded host, a 110 MB `EventSourced` ran 0.7 to 1.3 turns a second, and a plain array 13. At 40 MB they ran 9 to 15, and 11.
- **Cause.** Events got room only up to three quarters of a state's limit, so each save had the whole value.
- **Fix.** A value with at least an eighth of the state gets up to half of what is left below the limit, once. A state that then outgrows it drops its logs, as before.
- **Result.** In one run of a development build, it ran 1.7 turns a second in the first 8 s, which have the samples, and then 7.6 and 8.8. The plain array ran 103.
- **Tried.** That room for every value. A region that grows moves, so a value of 4 MiB rewrote a state of 127 MiB.
- **Cost.** One such rewrite. Smaller values of such a state still record bytes. A value is still checksummed in each turn, so a plain array is faster for a change of a few elements.
- **Test.** `state_near_its_limit_records_events`.
