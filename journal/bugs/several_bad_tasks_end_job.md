# Several bad tasks ended a job, and a give-back counted as a death

**Found by** an independent test of [the rule for one bad task](task_ends_job_of_three_nodes.md), and listed as known issues of b208ffd2.

**How it showed.** Two tasks each killed a rank. The third rank took one of them, and the memory went with it. And a rank that gave a task back, and later died, counted as that task's victim.

**Cause.** Deaths were counted for each task, and the ledger did not say how a run had ended.

**Fix.** `Victims` counts the deaths of all unfinished tasks. There were three ways to lose the last rank, and each needed its own guard:

- After two deaths, a meeting gives the last rank no task. Nor does it give the last node any, if a node was among the two.
- That rank or node takes no *new* task either. It reads the cells once whenever it finds that the job has shrunk to it.
- While more are left, a meeting keeps one rank or node back. Otherwise two bad tasks take the last two ranks at once.

`ferry_tasks_give_back` records its run as given back, and waits a second or an eighth of the timeout for that. A thread that exits leaves it to the next meeting. If the rank dies first, the run still counts.

A first version took a newcomer for dead until its first round, as collectives do. The last of the first ranks then stopped claiming in a full job, and two tests of newcomers failed.

| Option that lost | Why |
|---|---|
| Count the pool's deaths also when some memory has one copy | In a large job every crash leaves tasks unfinished, so any two crashes on full nodes would fail a sound pool. That still needs both deaths in one task |
| Stop claiming as `ferry_tasks_stop` does | If a late warning then excused a death, the pool would end well without its tasks |
| Give all suspect tasks to one node | After two crashes among 256 nodes, 16 ranks would do the work of 4,000 |

**Tests.** `stories.several_bad_tasks_end_job`, `stories.given_back_task_counts_as_death`, `Blame.TheLastRankOrNodeTakesNoNewTaskAfterTwoDeaths` and `Blame.OneRankIsKeptBackFromTasksThatWereAtDeaths`.

**Cost.** A pool that loses two of three ranks or nodes by accident now fails, with its memory whole. The last rank cannot tell that from two bad tasks without running one.
So the rules of the simulator and of the independent check allow `FERRY_ERR_TASK` there. In turn the check now takes the ranks of one crashed node for one death, as the manual does.

**What remains.** One death proves nothing, so one task can end a job of two. So can bad tasks that all ranks take before they hear of each other's deaths.
