# A handler's change of a process-wide setting was lost in a failover

- **Found by** a model that listed the promises, among the documented exceptions.
- **Symptom.** After `torch.set_default_dtype` or an assignment to `os.environ` in a handler, results depended on the node and on failovers.
- **Cause.** Only settings of a thread were saved.
- **Fix.** Hooks in the setters record the user's calls with the actor. Its turns repeat them, and a turn that runs alone first restores the script's values.
- **Rejected.** An error, which would stop harmless code such as `os.environ["OMP_NUM_THREADS"] = "1"` in `__init__`. Comparing all values after each turn, which takes a
  library's or an overlapping turn's change for the actor's. Restoring at the end of a turn, which would change a setting under a turn that is waiting.
- **No fix in one process.** Overlapping turns share these settings. Native code has one value for all threads: with the Python getters overridden,
  `torch.ones` still had another thread's default dtype, and a child process its environment variable. Running such turns one at a time would let one waiting
  handler block its node, for good if it waits for another turn, as in the expected failure `test_setting_of_a_waiting_turn_is_hidden_from_others`.
- **Cost.** After the first such change, each turn of the node calls the two settings hooks.
- **Tests.** `test_setting_of_the_process_follows_its_actor`, `test_settings_of_the_process_follow_their_actor` (PyTorch).
