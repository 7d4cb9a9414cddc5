# An export inside a write block published a file without a dead rank's stores

**Found by** an independent test of Python under faults. The release has it too.

**How it showed.** The export returned well. The block's end raised `RanksFailed`, but the torn file stayed, and barred the next export.

**Cause.** A survivor copied the dead rank's share, and read the values from before the block.

**Fix.** Once it has its copy, an export makes the check of the block's end, for every open block that writes. That covers an array which was computed
inside the block, too. Other collectives still return: their results die with the block's error, and a file does not.

**Test.** `stories.python_export_in_block_refuses_after_death`.

**Cost.** None.

**Attack.** An independent test killed the first rank or another in a block, and then exported a computed array to HDF5 and to Zarr, or saved it. All survivors raised, and no file appeared.
