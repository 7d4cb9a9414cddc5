# A task that took its node down was run on every node in turn

**How it showed.** It was a listed limit. An independent test showed what it means: one task, eight dead nodes, and all fenced data gone.

**Cause.** [A run was excused](../preempted-tasks.md) if its node had since failed, so that long tasks finish on machines that come and go.

**Fix.** The view remembers which agents of a node were warned, and only those excuse a run for good. A task gets six runs in all. It gets
no more after three crashed nodes if the job cannot spare another: some memory is unprotected, or the ranks are on one node or one of
several machines. That is asked again after the receipts have been gathered, which waits for every repair.

**What lost.** A plain limit of three: the tests in which four and five nodes crash under one innocent task would fail, and so would such
jobs. A plain limit of six: a job of four nodes is still lost. To stop after two crashes would save a job of three nodes too, but a task
that was begun twice has always been run again, and nothing tells it from two accidents. So a job of up to three nodes can still be lost to
one task, as one of three ranks can to a task that kills its rank.

**Test.** `tests/stories/task_that_kills_its_node.sh`, on four and eight nodes, `PoolStory.ATaskThatKillsSixNodesEndsThePool` and
`Blame.ATaskThatWasOnFourLostNodesIsKeptFromTheLast`.

**Cost.** An innocent task under which six machines vanish without a warning fails its pool. A cell's runners take 24 bytes in place of 12.

**Attack.** An independent test found that [one bad node now failed a sound pool](one_bad_node_fails_pool.md). It saw no way to save a job
of three nodes either: the last node cannot tell such a task from two accidents, after which it must finish the pool.
