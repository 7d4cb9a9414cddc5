# `local_tiles()` waited for memory that it did not need

**How it showed.** A tester of the bindings found it, in [an earlier fix](python_lost_tile_leaves_ranks_behind.md). A rank had room
for its tiles and little more. It held up all ranks for `FERRY_GIVE_UP`, and its block never began.

**Cause.** The reduction in which the ranks agree that their tiles are open had those tiles catch up, as every collective does. That
fetched them again, which needs more memory.

**Fix.** That reduction orders none of the program's writes, so nothing catches up after it.

**Test.** `Bindings.PythonArraysWithoutMemory`.

**Cost.** None.

**Attack.** A tester who did not write it looked for stale tiles in 30 jobs of 150 blocks, each right after another rank's unfenced
accumulate, with a crash in each job. There were none. The test fails without the fix, and passed five times on two cores.
