# A get that was given up wiped the data of another

**How it showed.** A get into a registered buffer is stuck at a paused node. The rank gets the data from elsewhere, into the same buffer,
and abandons the first get. The second gave `FERRY_OK`, and the buffer held zeros. `ferry.h` says that two gets into one buffer cost only a retry.

**Cause.** The agent keeps the pages of a get that is given up, and the rank got empty ones in their place. What the second get had stored
was gone. If it was still under way, it landed in the pages that the agent had kept.

**Fix.** The new pages begin as a copy of the old ones. A get into pages that an unfinished get lands in goes through a bounce buffer.

**Test.** `StoppedAgent.AnAbandonedGetLeavesTheDataOfAnother`.

**Cost.** A copy of the pages when a get is given up. Each get into a registered buffer looks through the rank's operations in flight, and
one that overlaps another is copied once more. Speed was not measured.

**Attack.** A reviewer who did not write it read what else can store in those pages, and found that [a get which waits for an op](waiting_get_lands_in_withdrawn_pages.md)
could still be lost in this way. That is mended.
