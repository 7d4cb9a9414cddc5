# Exports to Zarr and HDF5 were not synced

**How it showed.** `to_zarr` and `to_hdf5` returned with their bytes in the page cache. After a power cut Zarr would have
read a missing chunk as zeros.

**Cause.** Neither library syncs, and ferry did not.

**Fix.** Each rank syncs the files that it has written. The draft's folders are synced before it gets its name, and those
above it afterwards.

**Test.** `test_zarr_is_synced` and `test_hdf5_is_synced_and_takes_nothing_that_is_printed` in `saves_test.py`. They ran with
Zarr 2; the names of Zarr 3's chunks are covered by reading only.

**Cost.** One sync for each chunk, and an export waits for the disk. Not measured.

**Attack.** A reviewer who did not write it only read the names of chunks for both separators, and what a repeated step
syncs, and found nothing.
