# A rank that was stopped before `ferry_init` hung its job

**Found with** [the stopped newcomer](stopped_newcomer_hangs_job.md).

**How it showed.** The other ranks waited in their first collective without limit, and nothing said for whom.

**Cause.** An agent knew a rank's process only once that had connected. The launcher knew the process, but not that a round was waiting.

**Fix.** The launcher tells the agent which process it has started for each rank. Until the rank connects or exits, the agent treats that process as the rank: it names it if it is stopped, and kills it
by the same rule as any other. A rank that is only slow is waited for, as before. So is a newcomer left alone, since no round counts it yet.

**Test.** `stories.rank_stopped_before_init_is_killed`.

**Cost.** One line on the lifeline for each rank. A program that stops itself before `ferry_init`, so that a debugger can attach, is killed if none has within `FERRY_TIMEOUT` and `FERRY_GIVE_UP`.

**Still open.** If a wrapper runs and only its child is stopped, nobody knows that this child is the rank: `open.rank_stopped_before_init_hangs_job`. To kill any stopped descendant could end a program that has nothing to do with the job.

**Attack.** An independent test stopped a rank before `ferry_init` on one to three nodes, with and without `--survive`, while the others were in a barrier, an allocation or the finalise. All nine jobs ended within 5 s, with `FERRY_TIMEOUT` and `FERRY_GIVE_UP` adding up to 3 s. A rank that was stopped for 95% of 8 s was not killed. Nor was a late machine's first rank that was stopped for 12 s, which then joined.
