# Enough of NumPy, by tables

**Problem.** Someone who ported real programs missed `a.max()`, `mean`, `a ** 2`, comparisons, `reshape`, `astype`, `conj`
and `zeros_like`, and could not use a slice as an operand. When ranks differed, the error named neither rank nor item.

**Design.** Three mechanisms carry every call: `elementwise`, `reduction`, and `compute`, which sets each block of a new
array from any part of others. So no new call has recovery code. `like_numpy.py` maps NumPy's functions to those. NumPy
itself checks the arguments and chooses shapes and types, on an array of at most one element, or of elements without
bytes. That is why NumPy 1.24 and 2.5, whose rules for types differ, each get their own answer.

These choices were reasoned, and not timed against each other.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A slice as an operand | `a.part[i]`, a sealed copy, with assignment | `a[i]` is one rank's read, and programs rely on that. A lazy view would save the copy, but every algorithm, save and pool would have to know it. |
| `a.part[i] += x` | The bytecode shows the statement, and only then is the copy writeable | With a copy that is always writeable, `v = a.part[i]; v += 1` would silently miss `a`. |
| A reduction along an axis | Each rank reduces its tiles into an array with one element for each, and that is reduced again | Reading whole rows moves nearly all of the array. A contraction can only sum, and still does for sparse arrays. |
| `reshape` | Tiles that are runs in C order, each at most two boxes an axis in the source | A gather needs an address for each element. |
| `**` | NumPy's operator on each block | `np.power` has other types and values than the operator's special cases. So `**` takes two rounds on small arrays. |
| A function that is in no table | Raises at once | Entering a round would hang a rank that called `np.sort(a)` alone, as if it were a read. |
| Naming what differs | Two more rounds, only after a mismatch: all digests, and then two ranks' descriptions in words | Sending descriptions in every call would slow the calls that agree. |

**What went wrong.**

- `np.dot(a, 2)` was to be a product with a number, but NumPy's `dot` promotes types unlike its `*`. The random
  comparison found that in four of ten seeds. It now raises, and names `a * x`.
- Before NumPy 1.25, `x == a` swallows an error, converts `a` to an array to word a warning, and then calls `a == x`. That
  would fetch the whole array and run a collective twice. The error is now kept, and the second call raises it.
- In NumPy 1.24, `einsum(..., optimize=True)` gives a narrower type than without that option, if a step's result is a
  number. ferry always gives the type that NumPy does without it.
- `np.ma` fetches the other side of a comparison without asking it. It does look for `_data`, which now raises.

**Left.** A rank whose own arguments are invalid enters a round that the library refuses, and the library does not say
whose it was. So the others hear only of "another rank". SciPy's functions call `np.asarray`, which is the documented way
to fetch everything. A part or a new shape of a sparse array is dense.
