# The row check suspended a model whose rows are independent

- **Found by** a tester of learning models, a model.
- **Symptom.** One `send_vote` for each distinct delay suspended all 480 actors.
- **Cause.** Arguments were matched by their call's number, and a single row makes fewer calls.
- **Fix.** The check compares each row's effects: its votes by recipient and step, its contributions, and its voters if they change. `update_edges` and the calls of `context[i]` are still compared as calls.
- **Test.** `test_calls_without_an_effect_for_a_row_pass`.
