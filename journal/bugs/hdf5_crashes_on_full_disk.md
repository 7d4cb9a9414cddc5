# A full disk crashed the rank that wrote HDF5

**How it showed.** A chunked `to_hdf5` on a full disk raised, as it should, but the rank then died of `SIGSEGV`.

**Cause.** HDF5 cannot close a file that it cannot write, and later touches what it has half freed.

**Fix.** HDF5 writes through a file object that never fails (`unfailing_file.py`). From the first error on, that keeps the writes in memory.
`to_hdf5` raises the error after the piece that met it, and after closing. To turn off the cache of chunks was not enough: the crash came
back when the disk filled up under the index.

**Test.** `test_hdf5_on_a_full_disk_raises_and_does_no_more`, in `Bindings.PythonSaves`.

**Cost.** Each of HDF5's writes is a call into Python. After an error, one more piece is held in memory. Speed was not measured.

**Attack.** A reviewer who did not write it exported 96 MB, in several pieces, under limits of 1 and 40 MiB on a file's size: plain, in chunks
and compressed. Each raised `OSError`, and left its draft, as documented. An export without a limit was then right.
