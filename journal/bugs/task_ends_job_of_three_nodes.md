# Open: one task takes down all three nodes of a job

**Found by** an independent test of [the limit on such tasks](task_that_kills_its_node.md).

**How it showed.** A task that crashes its node was run on each node in turn, and all fenced data went with the third.

**Cause.** Every task had a right to three runs, even if the third staked the only copy of everything.

**A fix was built, and undone.** Once two different nodes had crashed under a task, it was not run while the job could spare no node. The pool gave `FERRY_ERR_TASK`, and the memory was whole.
But two accidents then failed a sound pool that the release finishes. An independent test showed that on three nodes, and so did `ferry-sim --pools --seed 1429`, whose rule forbids it.

**The choice.** The last node cannot tell such a task from two accidents, so no rule finishes every sound pool and also saves every job.

**What lost.** Any two crashes, which was built first: `stories.one_bad_node_fails_pool` failed, since one node that keeps crashing then fails a sound pool.
A task that kills only its rank keeps its three runs. The memory outlives those, and a program with entry points gets the ranks back.

**Test.** `open.task_ends_job_of_three_nodes`.

**Cost.** None.
