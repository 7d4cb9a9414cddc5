# Open: hdf5 crashes on full disk

**How it showed.** A chunked to_hdf5 on a full disk raises, as it should, but the rank that wrote then dies of SIGSEGV.

**Cause.** HDF5 cannot close a file whose cached chunks it cannot write, and later touches what it has half freed.

**Fix.** None yet. The script says what is known.

**Test.** [`open.hdf5_crashes_on_full_disk`](../../tests/open/hdf5_crashes_on_full_disk.sh), which is expected to fail.
