# A pause could have a task run again

**How it showed.** A task reads unmirrored memory of a node that is paused for four timeouts. It is run three times. The sum is right, but at
`fb4f3ef` the documents said that a pause costs no run.

**Cause.** It is meant to. A loop need not look at statuses, so a run whose get has timed out
[may have used bytes that never came](task_uses_bytes_that_never_came.md). Such a run is spoilt, and repeated.

**Fix.** None keeps both promises. The get can give its error in time, and then the run cannot count. Or it can wait, as
[a get of mirrored memory does](task_get_waits_without_timeout.md), and then it breaks its timeout.

**Attack.** A reviewer who did not write it ran the script and its control, and agrees, as long as a loop need not look at statuses. The
argument forces one further run, though, not two. A task that looks, and gets the bytes at its second try, is repeated too, since ferry
cannot tell it from one that does not.

**How it ended.** The get [repeats itself](../errors-in-tasks.md), and its set time is `FERRY_GIVE_UP`. A program that wants its error after `FERRY_TIMEOUT` says that it looks at
statuses, with `ferry_tasks_unwatch`. Neither is run again. The argument above took it for granted that one rule must serve both programs.

**Test.** `TaskInAPause.SitsOutEveryKindOfReadAndRunsOnce` and `HasTheUsualTimeoutsIfItsRankIsUnwatched`.
