# A `cache_clear` that a late import had registered repeated the sample

- **Found by** a model that tested the area `branches`.
- **Symptom.** A handler imported a module that appended `cache_clear` to a global list. Four clears and draws gave one number.
- **Cause.** `gc.freeze` hid the list from [the search for holders](forwarded-clear-repeats-sample.md).
- **Fix.** The process unfreezes its objects if there is a method to replace.
- **Cost.** Full collections of such a process then visit the imported modules too.
- **Test.** `test_cache_clear_that_a_late_import_registers_gives_new_numbers`.
