# Open: numpy add at on a read

**How it showed.** What stays of K24. np.add.at(np.asarray(a[...]), ...) raises nothing, not even at the job's end, and leaves the global
array as it was. On an ndarray it would add.

**Cause.** a[...] is a read-only subclass that refuses ufunc.at. np.asarray makes a plain view of it without asking, and ufunc.at in NumPy
1.24 ignores that the view is read-only. lost_stores.py watches only what __array__ gives.

**Fix.** None yet. The script says what is known.

**Test.** [`open.numpy_add_at_on_a_read`](../../tests/open/numpy_add_at_on_a_read.sh), which is expected to fail.
