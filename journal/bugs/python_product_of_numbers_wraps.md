# A contraction of two numbers wrapped

**Found by.** An independent test of [the fix for `einsum`'s type](python_small_departures_from_numpy.md), which had caused it.

**How it showed.** With NumPy 1.24, a global `int8` without axes that held 100, times 100, gave 16. NumPy gives 10000.

**Cause.** NumPy 1 goes by a number's value only beside an array with axes. But `np.result_type` takes every bare type for such an array.
The random test had been given the same formula, so it could not notice.

**Fix.** Values count only if an operand has axes. The random test asks `np.einsum` itself for the type.

**Test.** `Bindings.PythonLending`, `Bindings.PythonEinsum`.

**Cost.** None.

**Attack.** An independent test compared 48 products of an array and a number with those of NumPy 1 and 2. All types and values agreed.
