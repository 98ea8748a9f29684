# Comments moved an edge list's columns unnoticed

- **Found by** an audit of the known issues and limits, a model.
- **Symptom.** `# first column is the target` loaded reversed. In a concatenated file, a later header that moved the weight was ignored.
- **Cause.** Comments were checked only for the order of their direction words. Three earlier fixes had each added a case.
- **Fix.** That check is deleted. A comment with a direction word or the word "column" needs `columns`, unless it repeats the header, is an attribution such as `Source: FlyWire`, or lies above a header that names both ids. A later header must select the same columns and weight.
- **Cost.** Prose that agrees with the columns now needs `columns` too.
- **Test.** `test_comments_that_move_a_column_are_refused`, `test_later_header_that_moves_the_weight_is_refused_with_columns`.
