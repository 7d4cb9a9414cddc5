# The loss of one zone failed a sound pool

**Found by** an independent test of [the rule for several bad tasks](several_bad_tasks_end_job.md). No release had it.

**How it showed.** Two of three machines were in one zone, and crashed at one blow. The memory was whole, but the third ended the pool with `FERRY_ERR_TASK`.

**Cause.** The rule counted nodes, and one blow leaves a task unfinished on each.

**Fix.** Across tasks, nodes that share another machine or zone are one death. The conductor publishes each node's fault domain for that.
Two deaths in *one* task still count by nodes, since a blow cannot cause them. So does the choice to keep a node back.

The nodes of the judge's own machine count singly. It lives, so no blow to that machine took them.

**Test.** `stories.loss_of_one_zone_fails_pool`.

**Cost.** A hash for each node, whenever the conductor publishes the view.

## What remains

If two tasks each crash a node of one other machine or zone, the last node takes that for one blow. It runs them, and the job ends, as in b208ffd2.
The times of the deaths cannot tell the two apart, since such tasks may run at once.
