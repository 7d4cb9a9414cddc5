# One task took down all three nodes of a job

**Found by** an independent test of [the limit on such tasks](task_that_kills_its_node.md).

**How it showed.** A task that crashes its node was run on each node in turn, and all fenced data went with the third.

**Cause.** Every task had a right to three runs, even if the third staked the only copy of everything.

**Fix.** Once two different nodes have crashed under a task, it is not run while the job cannot spare a node. The pool gives `FERRY_ERR_TASK`, and the memory is whole.

**The choice.** The last node cannot tell such a task from two accidents, so no rule finishes every sound pool and also saves every job. Lost data is worse than a clear error.

**What lost.** Any two crashes, which was built first: `stories.one_bad_node_fails_pool` failed, since one node that keeps crashing then fails a sound pool.
A task that kills only its rank keeps its three runs. The memory outlives those, and a program with entry points gets the ranks back.

**Test.** `stories.task_that_kills_its_node`, now on three nodes too.

**Cost.** A sound pool fails if the node that repeats a crashed node's task crashes within that very task, and the job can then spare no other.
