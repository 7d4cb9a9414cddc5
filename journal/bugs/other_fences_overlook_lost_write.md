# Other fences overlooked a lost write

**How it showed.** What [fence_overlooks_lost_copy](fence_overlooks_lost_copy.md) left. A put is confirmed, but no flush has covered it.

1. Both its holders crash. A barrier gave only `FERRY_ERR_RANKS_FAILED`, and the next fence `FERRY_OK`. Nothing ever reported the write.
2. So it was if a task had made the put, and `ferry_tasks_next` came first.
3. It went to unmirrored memory, whose node crashes. A flush of that very target gave `FERRY_OK`.
4. It went to a partial sum, whose mirror falls silent. After a flush of the rank that hosts that sum, a fence gave `FERRY_OK`.
5. In place of the put there is an atomic whose old value nobody wants, or whose request is abandoned or not waited for. The fence gave `FERRY_OK` after both holders had crashed.

**Cause.** Collectives passed over every loss, and the fences of pools and between rounds had a flush of their own that looked at no copy.
Yet each marked the writes as covered. Atomics and unmirrored shards had no mark, and a partial sum shared that of its host.

**Fix.** There is one flush. It reports the loss of any put or accumulate that none has covered, whoever calls it. Unmirrored shards and
partial sums have marks of their own (`lib/completion/written_shards.h`).

An atomic leaves a mark too. If it is asked for its old value, its own wait confirms it, as a flush does a put. So its request keeps the mark
until a flush comes, or until it is abandoned (`Requests::leave_atomic`).

**Test.** In `Fence`: `SoDoesACollective`, `ThatOfATaskKeepsTheLossOfItsPutForTheEndOfThePool`, `ReportsTheLossOfAnUnmirroredWriteThatNoneHasCovered`,
`WaitsForASilentHolderOfAPartialSum`, `ReportsTheLossOfAnAtomicThatGaveNoOldValue` and `ReportsTheLossOfAnAtomicWhoseOldValueWasNotTaken`.

**Cost.** A collective gives `FERRY_ERR_LOST` for such a write, as it did if the write was still under way. `ferry_tasks_next` waits for a repair
as a fence does. A byte for each rank in each process. Speed was not measured.

**Attack.** A reviewer who did not write it lost an unflushed, unmirrored put before each of these: an allocation, also of a group, a free, a seal, an allreduce,
a save, a restore, the end of a phase, the beginning and the end of a pool, and calls that differ. All survivors got the same status and failed ranks,
each call was done as the header says, and the next barrier was in step. A flushed put gave no report. A save with open accesses ended after a crash.
The atomic whose old value is never taken was still overlooked, and is covered now. Python fell out of step: [left_pool_skips_collective](left_pool_skips_collective.md).
Fortran's calls were only read.

Another reviewer attacked that last part with all three atomics, in mirrored and unmirrored memory: made by a thread that has ended, under a read access,
before a flush of another target, and beside another open request. Each loss was reported, and so was that of a blocking atomic that had timed out.
No fence reported one that had been fenced, tested to its end, waited for, or resumed and waited for.
