# `Outlives` misjudged the job's log, both ways

## After the folder had filled up

**How it showed.** The keeper said that the job could not outlive its machine, and `ferry status` that it outlived any.

**Cause.** The line went by the decision at the start, and not by where the log is.

**Fix.** A keeper that goes on in its memory shows observers one vote, its own. Until a write has been refused, the line rightly stays as it is:
the folder has the whole log, and survivors would wait for room there.

**Test.** `Leaving.StatusSaysThatAJobNeedsTheKeeperWhoseFolderIsFull`.

## After a living machine had been replaced

**How it showed.** In the history check the line said for 50 s that a zone would take the log. On four machines it said "not every machine" for good.

**Cause.** We first blamed the count, which leaves out the replaced launcher's member of etcd. But the job was wrong to rely on that member. It answered
roll calls, so no spare stepped in. Nobody watched it, and its machine is the one most likely to be switched off. Its launcher never exited.

**Fix.** Such a member counts as leaving. It withdraws by the rules of a warned machine, so after a spare has stepped in, if one is needed.
Ending it at once is shorter, but its vote may be needed for a majority.

**Test.** `Leaving.StatusFindsEveryVoteAgainAfterALivingMemberWasReplaced`.
