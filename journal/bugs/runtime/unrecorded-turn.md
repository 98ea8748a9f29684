# A finished turn stayed unrecorded while a later one ran

- **Found by** models that tested the data path and the clients' histories.
- **Symptom.** Reads saw a short turn without sends only after the 10 s turn that followed it, and not after 200 ms. In Python, any actor's long turn on that node had the same effect. Nothing was lost.
- **Cause.** The save came 150 ms later, in a turn of its own. That needs the actor's object, which a running turn owns, and in Python the interpreter's lock.
- **Fix.** A shard with up to 40 such turns a second, or a burst of 16, saves in each (`shard/prompt_saves.rs`). A large state counts as several turns. A busier shard makes no extra save at all,
  so more load never adds work.
- **Open.** A turn's length is not known in advance, so the bound holds only if each turn is saved before the next starts. That would cost the lab's model one save for each message instead of one for about 25.
  A read cannot tell the delay from a turn that has waited behind the long one.
- **Rejected.** Abandoning the long turn, as a batch is, would run two turns of an actor at once. Saving only after a type has had a long turn misses the first hang.
- **Cost.** Up to 40 more saves and commits a second in a quiet shard, or one in 10 s for a state of over 6 MiB. The simulator does not enable it, so that its few messages still cover unrecorded turns.
- **Tests.** `read_sees_a_finished_turn_while_the_next_one_hangs` and `busy_shards_and_large_states_make_few_prompt_saves`. `read_sees_many_finished_turns_while_the_next_one_hangs` is an expected failure.
