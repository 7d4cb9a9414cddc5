# One task took down all three nodes of a job

**Found by** an independent test of [the limit on such tasks](task_that_kills_its_node.md).

**How it showed.** A task that crashes its node was run on each node in turn, and all fenced data went with the third.

**Cause.** Every task had a right to three runs, even if the third staked the only copy of everything.

**Fix.** A task that has been at the deaths of two different nodes or ranks is not run again if the job cannot afford a third. The pool gives `FERRY_ERR_TASK`, and the memory is whole.
That is so if one rank is left. It is also so if one of the two took its node along, and one more crash could lose data. We gave up the demand that two accidents never fail a pool:
a failed pool can be run again, and lost memory cannot. The rest of this page is how we came to that.

**The first fix was undone.** Once two different nodes had crashed under a task, it was not run while the job could spare no node. The pool gave `FERRY_ERR_TASK`, and the memory was whole.
But two accidents then failed a sound pool that the release finishes. An independent test showed that on three nodes, and so did `ferry-sim --pools --seed 1429`, whose rule forbids it.

**No rule meets both demands.** The script demands that some rank lives to report `FERRY_ERR_TASK`. The simulator's `PoolUser::may_leave_tasks_undone`, like `ferry.h`,
allows that status only after three failures, and demands that the pool ends. Take three nodes of one rank each, to which none comes back, and two histories:

- In A, task 7 kills whichever node runs it.
- In B, task 7 is sound, and the first two nodes to run it are killed from outside, at the same instruction as in A.

Until the second crash, the last node gets the same messages and events in both, and afterwards it gets none. So it acts alike in both. In B only two ranks have failed, so the pool must
end well, and nobody else can run task 7. So it runs the task in A too, and no rank is left. To wait changes nothing, since no node comes. Nor does a child process, since
a task that takes the machine down takes its parent too. To give up earlier, or choose other runners, fails B or leads to the same point.

So one demand must go. A job that starts with four nodes meets both, as `stories.task_that_kills_its_node` shows.

| Option that lost | Why |
|---|---|
| Any two crashes | `stories.one_bad_node_fails_pool` failed, since one node that keeps crashing then fails a sound pool. So one node or rank counts once |
| Only nodes count, as in the first fix | A task that kills only its rank still ended a job of three ranks without entry points |
| Two deaths of any kind, whenever no node can be spared | A job of one node never can. Two ranks of 64 that die under one task would fail its pool, though a third death there loses nothing |

**Test.** `stories.task_that_kills_its_node`, now also on three nodes and with a task that kills only its rank. `Blame.ATaskThatWasAtTwoDeathsIsKeptFromTheLastRankOnly` has all four pairs of deaths, on three nodes and on four.
`PoolOnNodes.ASecondRankDiesWhileItRunsTheTaskAgain` had demanded the old behaviour of three ranks on one node, and now has four there.

The simulator's `PoolUser::may_spare_the_last` allows the new error only if two ranks have failed that had begun the same task or were asking for one, and the job was down to its last.
Its older rule, for three failures, does not ask which task they had. The independent check has the same new rule.
Seeds 1 to 2000 pass, and fail without the new rule, first at 709. They seldom reach it: a library that gave up after any two deaths passed them all. So two stories of the simulator aim at it, and with that library the rule objects in `PoolStory.ATaskOutlivesTwoNodesOfFour`.

**Cost.** Two accidents under one task fail a pool that the last node would have finished. A run that was given back counts too, if its rank has died by the time that the task is judged: the ledger does not say how a run ended.

**What remains.** One death proves nothing, so a job of two can still be lost to one task. So can a larger one to several bad tasks, which each take their turns at once.

**A second reader** of the argument above, before the fix, found that it holds, with one correction. Today's `ferry.h` names no number for crashed nodes. The three are in
[the pools' table](../../docs/pools.md) and the simulator's rule, and the released `ferry.h` counts no run on a lost node at all. The last node cannot tell the two histories apart, and a child process is outside the job, so it cannot run a task.
The same holds for three ranks that a task kills one by one, if none comes back. What it proves is a conflict between two of ferry's own demands. The promise on fenced data covers one crash, and these are three.
To save the memory before the third run would keep the data, but a pool has no folder to save to.

**Attack.** An independent test ran 40 tasks, of which some kill their rank or their node. One bad task left a job of three nodes with `FERRY_ERR_TASK` and all its memory, with one rank on each node or two,
and so it did in Fortran and Python. Two left a job of five so. But two bad tasks ended jobs of three and of four nodes, and one ended a job of two: no task had been at two deaths when the last node took it
(`open.several_bad_tasks_end_job`). To count the deaths of the whole pool would mend that, and would fail every pool that loses two of three nodes by accident.
A run that was given back does count once its rank has died (`open.given_back_task_counts_as_death`). Giving back sends nothing, so the ledger cannot know. That pool fails loudly, and the memory is whole.

**A second reader** of those two agrees that both stay listed.

- With two bad tasks on three ranks, each is at one death when the last rank must choose. That looks just like two accidents under two tasks, which must not fail a pool.
- The given-back run could be mended, by one more record in the ledger when a task is given back. But `ferry_tasks_give_back` would then have to wait for two nodes, and could time out, also in a thread that is exiting.
  A record that is not waited for would only make the case rarer. The error is loud, and the memory is whole.

The simulator's excuse and the check's each ask for two failed ranks that had begun one task, and for a job that is down to its last. Both are wider than "at two deaths" in two ways.
A rank that died inside `ferry_tasks_next` counts for any task, since its claim is not on record. And a run that was given back counts if its rank has died, so neither would notice the second of those bugs.
The check has since learnt to tell that case apart. It fails such a job by the rule `given-back`, as the release did. For a time it only printed that.
