# Changes that the checks of stacks and events missed

- **Found by** an independent tester, with PyTorch.

| Symptom | Cause | Rule now |
|-|-|-|
| A recorded property that resets a counter gave other rows with `handle_steps`, and after a restart | A stacked step saves without a pickle, and the property ran after it | A row with any attribute that is not stacked counts as a handler call. Telling properties from plain attributes was not built: `__getattr__` and dotted names would need cases. |
| Actors shared an `EventSourced` of a global or a cache, until a restart | The check of globals skipped all of seqmail's own types | Its value is compared |
| `batch_norm` over a stack passed the row check | It raises for one row, and a repetition that raised counted as equal | An exception is a difference. Copies of one row then show mixing, or else each actor gets its own call. |
| A condition over several rows could decide a call of `set_voters` or `update_edges` | Only their keys were compared, and only if both calls had them | Both are in each row's log of calls. That also refuses a conditional call that changes nothing for the other rows. |
| `torch.sigmoid` of one number for each actor passed the row check, with other bits than for one actor | The check compared the last five rows, which a vectorized loop leaves to its scalar code | It compares 32 rows across the stack. All rows would stall a node for a call of each. |
| A recorded property could change a global and commit its row, and a global `Recording` was not compared | The property ran after the check of globals, which also skipped that type | Both are checked |
| An event under `inference_mode` or a `TorchFunctionMode` could differ from its replay | Such a mode cannot be suspended | The event's bytes are recorded while PyTorch's modes are not the script's |
| A `Simulation` raised an error where a node falls back to single rows | It stops at any failed batch | It ignores a request to split the batch |

- **Tests.** `test_stack_checks.py`, `test_changes_by_a_recorded_property_of_a_stacked_actor_are_saved`, and `EVENT_SOURCED` in `test_globals.py`.
