# Half-made copies filled a machine for good

**How it showed.** The nodes of a machine all began new mirrors in the same spare memory. None ended, and after one crash the memory
could not be read.

**Cause.** As in [merge_without_memory_hangs](merge_without_memory_hangs.md): a copy that failed kept its pages, for a merge that
needed more.

**Fix.** A copy that fails is freed, and its node waits ever longer before it offers room again. The paused node's copy stays whole
meanwhile.

**Test.** `Room.CopiesThatKeepFailingAreTriedEverMoreRarely`, and those of that bug.

**Cost.** Nodes of one machine can still begin more copies than fit, which wastes time.
