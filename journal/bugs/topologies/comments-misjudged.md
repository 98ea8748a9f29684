# Comments on an edge list were misjudged

- **Found by** a tester of the fixes to stacked steps and simulations, a model.
- **Symptom.** `# from right to left` and a later `# v u weight` loaded reversed. `# target degree: 25` was refused.
- **Cause.** `from` and `to` counted as prose beside positions, only names with a direction identified a column, and any single direction word was refused.
- **Fix.** Prepositions with a position are refused, and a later header is matched by the accepted names. File paths, quantities, and a numbered label under a header with a direction pass. It remains a heuristic for English prose.
- **Test.** `test_comments_that_move_a_column_are_refused`, `test_comment_that_describes_no_column_is_ignored`.

**Second test.** Another model then loaded `# source_index: -1`, `# dst/src/weight.tsv` and a later `# V U weight` reversed. Small integers are now no quantities, a path with both directions counts, and names match in any case.

**Third fix.** A later `# v u` after `# u v weight` was ignored, because only a comment with as many names as the rows counted as a header. Now any comment with the two names of the ids side by side in the other order is refused, and so is `# v u` in a file without a header.

**Open.** `# from left to right hemisphere` and `# 100 cortical columns` are refused, and need `columns`. `32d00226` exempted a list of anatomical words. A model that tested it then loaded
`# Area: neocortical. Columns: j i w` reversed, so it was undone: a wrong guess reverses a graph, and a refusal costs one option. Both comments are expected failures.
