# Equal types passed for different calls

**Found by.** An independent test of the Python package.

**How it showed.** An array that was read with h5py made every collective raise `ValueError` once a rank had come back. So did `a + x` after
`x` was broadcast, with no fault.

**Cause.** The ranks compared a checksum of `repr()`. h5py's `dtype('<f8')` equals `dtype('float64')`, and prints otherwise. So do aligned
records, and an `IntEnum`.

**Fix.** `digests.py` reduces a description to plain values first: a type is its string, its fields and their offsets. Broadcasts and
allgathers use it too. The digest has 62 bits, where it had 32.

**What lost.** Normalising the type in `zeros()` would have left operands, and each later kind of argument, with the same trap.

**Test.** `stories.python_types_agree_by_value`, `Bindings.PythonAgreement`.

**Cost.** A walk over the description in each collective, which was not timed.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
