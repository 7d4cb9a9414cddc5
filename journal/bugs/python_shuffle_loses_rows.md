# Shuffling a remote view lost rows

**Found by.** A lead from an independent test of the clients.

**How it showed.** `np.random.shuffle` of a view with two axes doubled some rows and lost others, with only NumPy's general warning. And
`reversed()` of a vector gave views, which changed with later stores.

**Cause.** NumPy swaps the rows of whatever is no ndarray by `x[i], x[j] = x[j], x[i]`, and a remote row is a view. `reversed()` fell back
on indexing.

**Fix.** Compiled code may not assign one row of a view to another, and is refused before the first store. Python's own statements do as
they would with an ndarray. `reversed()` gives what iteration gives.

**What lost.** Refusing `v[0] = v[1]` everywhere would stop right programs.

**Test.** `stories.python_view_keeps_its_rows`.

**Cost.** Compiled code must assign `v[1].get()`.
