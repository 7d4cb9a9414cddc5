# A failed export's error could not be pickled

**Found by.** An independent test of [the fix for such errors](python_export_drops_option_and_splits_errors.md), which had caused it.

**How it showed.** Sending the exception to another process raised `PicklingError`, which hid it.

**Cause.** Its class is made when it is first needed, and no module has that name.

**Fix.** It is pickled as Python's class and its arguments, from which the class is made again.

**Test.** `Bindings.PythonExchange`.

**Cost.** None.
