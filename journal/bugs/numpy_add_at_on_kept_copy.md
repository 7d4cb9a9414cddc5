# Open: numpy add at on kept copy

**How it showed.** K24's rest. np.add.at on np.asarray of a global array changes only the fetched copy. While that copy is kept, reads give
the old value and nothing is raised.

**Cause.** NumPy 1.24 ignores the read-only flag there, and lost_stores.py checks a copy only when its last view goes.

**Fix.** None yet. The script says what is known.

**Test.** [`open.numpy_add_at_on_kept_copy`](../../tests/open/numpy_add_at_on_kept_copy.sh), which is expected to fail.
