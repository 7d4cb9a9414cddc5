# A rank that ran out of heap in `ferry_init` could never join

**How it showed.** An allocation failed after the rank had greeted its agent. The call gave `FERRY_ERR_NO_MEMORY`, which says that
nothing was done, but the rank counted as failed, and its next try was refused.

**Cause.** A rank is welcomed only once, and the failed try closed its connection.

**Fix.** A try that runs out of heap leaves its connection and its welcome for the next. The counts of ops no longer use
`std::pmr`'s pool, which crashed the rank if one of its own allocations failed.

This is not mended for the steps that start the agents where there is no launcher. There, a failed allocation can still take one rank
out of the bootstrap's callbacks alone, or abort it while it lists its descriptors.

**Test.** `AFailedAllocation.SpoilsNeitherJoiningNorLeaving`.

**Cost.** None known; not measured.

**Attack.** A reviewer who did not write it reran its test, and read `spawn.cpp`. A rank that starts its own agent can still be ended by a
failed allocation there, before the job has any data.
