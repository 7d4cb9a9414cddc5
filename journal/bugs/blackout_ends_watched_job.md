# A cut of all nodes ended watched ranks, and the job's memory

**Found by** an independent test of b208ffd2, and listed there as a known issue. The release before had kept the job.

**How it showed.** With `FERRY_TIMEOUT=10s`, a cut of 12 s ended every rank whose call had timed out. Under the defaults it took a longer one, or agents that were stopped for `FERRY_EXPEL`.

**Cause.** A rank that could tell nobody of a failed call ended itself on one of three timers. None of them proved that it was lost.

**Fix.** [No timer ends a rank](../last-words.md). It holds its error, or gives it in time against a last word. A rank that has given up a collective no longer ends at its next failed call either, since it may be the last to read the memory.

**Tests.** `stories.pause_spares_watched_job` and `blackout_spares_watched_job` have `FERRY_TIMEOUT=2s` again, as when they first failed, and now demand the errors during the fault.
`blackout_ends_watched_job` and `long_pause_spares_watched_job` hold them. `pool_needs_last_word` takes a machine away under C, Fortran and Python, and
`AMarkedRankThatNobodyHears.FailsItsPoolByItsLastWord` kills a rank, an agent and a node, with a failed call and without.
`unheard_rank_leaves_wrong_file` had demanded that the rank ends. With only `FERRY_TIMEOUT` set it now demands the error, and a pool that fails.

**Cost.** With only `FERRY_TIMEOUT` set, a machine that vanishes fails a watched pool. With `FERRY_GIVE_UP` too, a cut-off rank's error is late where the rank used to end.
