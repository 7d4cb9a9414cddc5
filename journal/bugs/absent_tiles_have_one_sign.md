# Open: the zeros of absent tiles have one sign

**How it showed.** An independent test of the Python fixes multiplied `-a` by negative numbers. The absent tiles read as -0.0, where NumPy has +0.0.

**Cause.** `9c759a98` read every absent tile as +0.0, so `1 / -a` was wrong. [The fix](python_small_departures_from_numpy.md) records one sign for
each array. That is right for functions of numbers and of other absent tiles, and wrong for a product with elements of mixed sign. It also made two
cases wrong that had been right by chance.

**Fix.** None yet. The fix was kept, since `-a` is the commoner case. A tile whose zeros need another sign would have to become present, which for a
product with a dense array ends all sparsity.

**Test.** `open.absent_tiles_have_one_sign`.

**Cost.** None.
