# One bad line turned ids with a decimal comma into text

- **Found by** a model that tested the area `notebooks`.
- **Symptom.** A file with ids such as `3,0` and one line `3,0;?` loaded with text ids, whose keys are in another order.
- **Cause.** The count of integer ids accepted only a decimal point.
- **Fix.** The file is refused if it has such ids, and none such as `3,1`.
- **Failed attempt.** Counting `3,0` like `3.0` refused a graph of grid cells such as `"0,0","3,4"`. A majority rule
  refused a narrow grid, as a model that tested the area `adoption` showed.
- **Test.** The case with `3,0;?` in `python/tests/test_graph_rules.py`.
