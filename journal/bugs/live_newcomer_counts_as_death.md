# A living newcomer counted as a death

**Found by** an independent test of [the rule for several bad tasks](several_bad_tasks_end_job.md). No release had it.

**How it showed.** On two nodes, a rank was killed, came back and ran twenty tasks. Then the other node crashed. The pool gave `FERRY_ERR_TASK`, though only one death had an unfinished task.

**Cause.** Runs name ranks, and not processes, and a newcomer counts as failed until its first round. The rule for one task could live with that, since it looks only at runs that are over. The last node's count also read cells that were in use.

**Fix.** Outside a meeting, the count passes over a cell whose latest run may be in a living process: its rank has one, its node has not restarted, and it was not given back.

To pass over only that latest run would not do. A cell keeps its earlier runs until the next claim, and the count comes before that claim. So a newcomer that had just finished its predecessor's task would still have counted it.

**Test.** `stories.live_newcomer_counts_as_death`.

**Cost.** While a living rank repeats a task, its earlier deaths keep no other rank of the last node from claiming. They were judged when the repeat began.
