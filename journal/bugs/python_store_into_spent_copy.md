# Stores through a kept view, or by an early `np.add.at`, vanished

**Found by.** An independent test of the Python package.

**How it showed.** A view of a tile took stores after its block. An `np.add.at` that was bound before ferry's import added to
`np.asarray(a[...])`. Nothing was raised.

**Cause.** Each view has its own flag, NumPy keeps no list of views, and `ufunc.at` ignores the flag, in 2.5 as in 1.24.

**Fix.** A write block's copy is checksummed at its end, and again when its last view goes, before a save or an export, and at the job's
end. Reads get the same if the import finds that something still refers to NumPy's own method. The error is late, but it comes before
anything is saved.

**What lost.** `mprotect` makes the store a SIGSEGV, which the job would take for a crash and survive. Reference counts miss a memoryview of
the tile itself. Checksumming all reads in all programs, or at every collective, makes everybody pay for a rare mistake.

**Test.** `stories.python_kept_view_is_noticed`, `stories.python_early_add_at_is_noticed`, `Bindings.PythonLending`.

**Cost.** Two passes of CRC-32 over each write block: a block of 8 MiB a rank, on two nodes, took 22.3, 19.4 and 18.5 ms, against 18.7, 14.3
and 13.1, by turns at a load of 45. The search takes 12 to 26 ms at the import, with SciPy, h5py and Zarr loaded.

**Attack.** An independent test gave a block's tile to `memoryview`, ctypes and pickle, and stored unchanged values through a kept view.
Nothing was refused wrongly.
