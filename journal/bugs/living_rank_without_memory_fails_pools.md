# Every pool failed once the lowest rank had outlived its memory

**Found by** an independent test of [ranks that had lost their memory](rank_with_lost_memory_comes_back.md).

**How it showed.** Node 0 was drained, and both holders of rank 0's memory crashed. Each later pool gave `FERRY_ERR_LOST`, though its output was whole.

**Cause.** The counter went to the lowest rank that had not failed. So did an entry point's record when it had to move, so no newcomer could have come in either.

**Fix.** Both go to the lowest rank that has memory. Ranks learn of a loss at different times, so each bids for itself in a round. A pool's bid rides on a round that it had anyway.

**What lost.** Letting each rank skip the shards that it knows to be lost: two could choose different counters.

**Test.** `stories.living_rank_without_memory_fails_pools`.

**Cost.** One more round if the host fails while a pool begins, or a record cannot be written.
