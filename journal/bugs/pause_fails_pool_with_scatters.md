# A pause failed a pool with scatters

**Found by** an independent test of b208ffd2.

**How it showed.** A Python task called `np.add.at` on an output while another node was paused for 13 s. It raised "memory ran out halfway", with memory to spare.

**Cause.** A visitor, which is any task beyond the first 1,536 in hand, must wait for its earlier parts after every 256. If that times out, its accumulate is refused.
A scatter is one accumulate for each rank, and took any refusal after the first for a lack of memory. Few fault tests had visitors, and none of those had a pause.

**Fix.** The scatter is accepted, and gives `FERRY_ERR_TIMEOUT`. Its thread keeps the remaining shares, which are a private copy already, and adds them before the task's next accumulate, flush or end.
Until it can, later accumulates are refused whole. Nobody can read an output meanwhile, and if the rank dies the task is unfinished, so another run adds them.
At first a flush did not add them. But an heir may read what was fenced, so the thread's flushes now do. Those of other threads still do not.

| Option that lost | Why |
|---|---|
| Move the window before the first share | A scatter to more than 256 ranks must still move it halfway |
| Defer the shares as other late writes are | They would leave before the window may move, and their tallies could not record them |
| Repeat the share until it goes | An unwatched call would have no timeout |

**Test.** `VisitingTask.HasAllOfAScatterAcceptedThatTimesOutHalfway`. `faults.visitors.*` run tests of pauses and errors again with `FERRY_TALLIES=1`.
All 194 fault tests of pools were run so once, and five failed. Four aim at a rank's own sums in shared memory, and a visitor's go through the agent.
The fifth loses both holders of an archive, for which `FERRY_ERR_LOST` is documented.

**Cost.** None on a call that succeeds.
