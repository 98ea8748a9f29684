# An error of several lines shows only its last

**Found by** an independent test of monitoring at `0bea083a`. The tester was a model.

**Cause.** A summary took a traceback's last line for the exception. That is the end of its message, or a note.

**Fix.** `find_cause_line` returns the first unindented line after the last traceback's header. The verdict, the events, a launch's outcome and a storage error all use it.

**Test.** `summary_of_a_traceback_has_the_type_and_first_line_of_its_last_exception`.
