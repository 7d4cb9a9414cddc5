# Half a scatter passed for a whole task

**Found by** [reading parking against the promises](../parking-review.md).

**How it showed.** In an unwatched pool, a scattered accumulate ran out of heap after its first target, and gave `FERRY_ERR_TASK`. The
thread did not give the task back, and the pool ended with `FERRY_OK`.

**Cause.** There were two. A task that was left open, by parking or by running ahead, skipped the look at whether its run was whole. And
a run that was not whole only marked its cell, where no meeting looked unless a rank had failed or given a task back. The second is older
than parking, and showed only once the first was mended.

**Fix.** Only a whole run is left open, and a rank that marks a cell tells the meeting.

**Test.** `ParkingWithoutHeap.TakesNoTaskForFinishedWhoseScatterIsHalfDone`.
