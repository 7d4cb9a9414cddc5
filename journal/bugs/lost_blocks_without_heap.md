# A failed allocation turned some lost blocks into a lost segment

**How it showed.** Two nodes crashed in a phase, and one rank had no heap at its end. That rank then got `FERRY_ERR_LOST` for every
block of the segment, for good, also for those that the phase had never touched.

**Cause.** The list of lost blocks was allocated only then, and without it all counted as lost.

**Fix.** The beginning of the phase makes room for 4096 blocks, and a part that is lost altogether takes only one entry. A rank that
loses more blocks than that, and has no heap either, still gives up the whole segment. Other ranks can read it.

**Test.** `AFailedAllocation.AddsNoBlockToThoseThatAPhaseHasLost`.

**Cost.** 64 KiB of heap, mostly never touched, for each segment that has had partial sums.

**Attack.** A reviewer who did not write it only read it, and found nothing beyond the limit that it names.
