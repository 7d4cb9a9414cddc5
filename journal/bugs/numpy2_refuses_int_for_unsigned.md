# Unsigned memory refused Python's integers

**How it showed.** With NumPy 2, `view.fill(7)` and `view.put(7)` raised `TypeError` on unsigned memory. With any NumPy, `view.put([1, 2])` did. No answer was wrong.

**Cause.** The values became `int64`, which NumPy does not count as the same kind. NumPy 1 made an exception for a single number that fits.

**Fix.** Any integers go into any integer type if they fit. Those that do not raise `OverflowError`, as they did for signed types.

**Test.** `test_unsigned_memory_takes_the_integers_that_fit`, in `Bindings.PythonValues`.
