# A put of records was refused though its values fitted

**Found by** an independent test of [the check of records' fields](python_record_put_wraps.md), which brought it. It was never released.

**How it showed.** NumPy casts a field of one number to a field of several by repeating it. Such a put raised `OverflowError` for the numbers 1 and 2.

**Cause.** The check compared the two fields as arrays, whose axes did not match.

**Fix.** Each field is compared with a cast of itself, in its own shape.

**Test.** `stories.python_put_converts_or_refuses`.

**Cost.** Records of another type are cast twice.
