# Running ahead left no room for a thread that came late

**How it showed.** In a random job of 12 ranks with 4 threads each and `FERRY_MEMORY=2MiB`, the pool had 320 cells, of which 48 would have done. The ranks
ran ahead, and a node was killed. While its shards waited, open tasks took every cell. Seven threads that asked for their first task after that got
`FERRY_ERR_NO_MEMORY` from `ferry_tasks_next`. The sums were right, but Python raises that, and Fortran without `stat` stops. No lack of memory is needed: 512 threads
that run ahead by 128 can take all 65,536 extra cells during one pause.

**Cause.** A cell never goes back to the pool, and a thread without one looked only at what its rank had spare at that instant.

| Option | |
|---|---|
| Keep half the extra cells from running ahead | Halves the depth of a large job, and is still too few where a pool has two cells a rank. Not built. |
| Give cells back to the pool | A free list in the ledger, which every failure would have to mend. Not built. |
| In a rank that runs ahead, the thread waits for a cell of its own rank | Our first fix. The test failed 8 times in 10, in ranks that did not run ahead themselves. |
| Every thread at the pool's limit waits | A program may rely on the refusal, and wait for that thread while it holds a task. |
| **The thread waits if any rank has asked for a cell in order to run ahead** | Chosen. `ferry_tasks_next` waits for the rank's other threads anyway, at the end of the loop. |

**Fix.** The word that counts extra cells also counts those that were for running ahead, so a thread that gets none learns why in the same round trip.
It then waits until another thread of its rank gives one up, or the pool is done. We first forgot a thread whose answer comes just after the rank's last
other thread has found the counter exhausted. The test then failed 5 times in 237 on a busy machine, and with that case none in 240.

**What is left.** A rank that has fewer cells than threads leaves some threads idle.

**Test.** `RunningAhead.LeavesNoOtherThreadWithoutRoom`.
