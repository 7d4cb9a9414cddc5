# An export overwrote an earlier one's data

**Found by.** An independent test of the Python package.

**How it showed.** Two calls of `to_hdf5` with `external="raw.bin"` left the first file with the second's values.

**Cause.** Options went to h5py unseen, and only the `.h5` file was drafted, checked and synced.

**Fix.** Options that put data elsewhere are refused: `external`, a `dcpl` with external or virtual storage, and Zarr's `chunk_store`, which
was accepted and ignored.

**What lost.** Drafting the external file too: its name is inside the HDF5 file, and two names cannot appear in one step.

**Test.** `Bindings.PythonExchange`.

**Cost.** Those options are gone. `h5repack` can change a finished file's layout.

**Attack.** An independent test read the change, and ran the previous version's Python tests on it, with NumPy 1.24 and 2. It found nothing
here.
