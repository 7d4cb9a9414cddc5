# `local_tiles()` in a loop kept every copy of the tiles

**How it showed.** Thirty blocks in a row left their copies of a rank's 50 MiB in memory, until Python's cycle collector happened to run.

**Cause.** The ranks meet at a block's end in a reduction that is always refused. Its exception referred to its own frame, and so to the frames
above it, which had the tiles.

**Fix.** That meeting looks at the status, and raises nothing. The same loop grows by 1 MiB.

**Test.** `test_a_copy_is_freed_at_the_end_without_the_collector`, in `Bindings.PythonBlocks`.
