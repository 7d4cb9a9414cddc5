# A Python read that was interrupted gave uninitialised memory

**How it showed.** A signal's handler raised in `Reading.wait()`, as Ctrl-C or an alarm does, and the program waited again. Some tiles of the
result had never been fetched. A `Request` did the same if the signal came while its memory was being lost: the second `wait()` did not raise.

**Cause.** A `Reading` took its pieces from a generator, which an exception ends or moves on by one. A `Request` heard of its failure
only from the status of `ferry_wait`, and Python runs the handler before that is stored.

**Fix.** A `Reading` counts the pieces that it has started, and after an exception lists the rest anew. A `Request` notes each status in the
same step as the call.

**Test.** `test_a_reading_that_was_interrupted_anywhere_has_no_holes`, in `Bindings.Python`, which interrupts at every bytecode in turn;
`Bindings.PythonInterruptedSurvival`.

**Cost.** Not measured.

**Attack.** A reviewer who did not write it read it, and waited again for reads of many tiles under real alarms. None had a hole.
