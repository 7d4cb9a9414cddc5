# Open: the zeros of absent tiles have one sign

**How it showed.** An independent test of the Python fixes multiplied `-a` by negative numbers. The absent tiles read as -0.0, where NumPy has +0.0.

**Cause.** `9c759a98` read every absent tile as +0.0, so `1 / -a` was wrong. [The fix](python_small_departures_from_numpy.md) records one sign for
each array. That is right for functions of numbers and of other absent tiles, and wrong for a product with elements of mixed sign. It also made two
cases wrong that had been right by chance.

**Fix.** None yet. The fix was kept, since `-a` is the commoner case. A tile whose zeros need another sign would have to become present, which for a
product with a dense array ends all sparsity.

**Test.** `open.absent_tiles_have_one_sign`.

**Cost.** None.

**Why no fix keeps absent tiles.** An absent tile of n elements times a dense one has 2^n outcomes in NumPy, one for each choice of signs. So has a put of zeros into it.
The manual promises that both leave the tile absent, and that it takes no room. What takes no room cannot tell 2^n outcomes apart. That leaves these:

| Way | What it breaks |
|---|---|
| Make such a tile present | `a * x` is as large as a dense array wherever `x` has a negative element. A put cannot do it at all, since allocation is collective |
| Keep a bit for each absent element | An array with a thousandth of its tiles grows sixteen-fold, and absent tiles cost work |
| Raise | Amplitudes could not be divided by denominators of mixed sign, which is what absent tiles are for |

**Attack.** An independent reader agrees with the count: no fix keeps both every sign and every absent tile. It does not show that the wrong sign must be silent, since the third way is a choice.

**An attempt at the third way.** Each element-wise operation also computed its absent tiles, and raised if a sign was not the array's. With 32 of 1,024 tiles present, on a busy machine, `a * x` took
0.27 s in place of 0.019 s, since it read all of `x`. And a quotient by negative denominators, the manual's own example of a use, raised. It was dropped.
