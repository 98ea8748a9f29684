# A CSV file with a line break in a quoted field was refused

**Found by** a tester of the area `science`, which was a model. Moving named columns from pandas to the shared reader had caused it.

**Symptom.** `DataFrame.to_csv` with an array in an unused column gave "a quote is not closed".

**Cause.** To keep a stray quote from hiding edges, a quoted field could not continue on a line that starts with a digit.

**Fix.** Such a line counts as an edge only if it also has a delimiter before its first quote. Between spaces the two still look alike, and the file is refused.

**Test.** `test_quoted_array_may_span_lines`.
