# The fold took a failed allocation for a loss

**How it showed.** One small `malloc` failed in `ferry_accumulate_end`. Every rank got `FERRY_ERR_LOST`, and the whole segment could no
longer be read, though no node had failed.

**Cause.** The fold took every error of a get or a put for a loss. So did the survey of a pool's meeting, which then reported the
pool's counter as lost.

**Fix.** Both read through `Reader::get_between_rounds`, which waits as long as it takes and does without the heap if it must. It
fails only if the memory is lost, or the rank expelled.

**Test.** `AFailedAllocation.SpoilsNoPhase` and `SpoilsNoPool`.

**Cost.** None known; not measured.

**Attack.** A reviewer who did not write it ran 60 phases and pools with one or two nodes crashing at a random moment, in half of them while
one rank ran out of heap in the end. No block had a wrong sum, and all survivors had the same status.
