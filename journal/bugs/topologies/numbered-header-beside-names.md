# A numbered header with a named index, or a repeated one, loaded as an edge

- **Found by** a model that tested the area `notebooks`.
- **Symptom.** Under `id,0,1` with `columns=("0", "1")`, the first edge was lost and row numbers became sources. With `columns=(1, 2)`, the header
  was an edge. So was a second `,0,1` in an appended file. A second byte order mark became part of a text id.
- **Cause.** The search for the first row passed over `id,0,1`, and a row of data with the fields `0` and `1` was then taken for the header.
  Only an empty name counted as an index's. A row was compared with the header only after it had failed to parse.
- **Fix.** The first line with the selected names is the header. `id` and the other names of an index mark a header as an empty name does. With
  another name above numbers, or the numbers in another order, the file is refused. A copy of a header that has any other field than numbers is skipped.
- **Failed attempt.** Any text above numbers first counted as an index's name. A model that tested the area `adoption` showed that `input,0,1` then
  replaced a real header. An earlier header now comes first, which also fixes `,0,1` below `note,target,source`.
  That in turn made `,0,1` below a comment an edge, as a model that tested the area `copies` showed. It stays a header above a numeric index.
- **Measured.** Of 30,000 files from pandas with random options, none went from right to wrong.
- **Not decidable.** Under the header `0,1`, a later `0,1` has the bytes of an ordinary edge, and stays one.
- **Tests.** `test_numbered_header_is_not_an_edge` and the three after it, in `python/tests/test_graph_rules.py`.
