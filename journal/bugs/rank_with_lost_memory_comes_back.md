# A rank that came back without its memory ended a job that had recovered

**How it showed.** An independent test of returning ranks crashed both holders of rank 0's memory. The survivors went on from their save.
Then rank 0 came back, and every pool, load and entry point failed.

**Cause.** A mirrored shard that is lost stays lost. But the rank counted again, and as the first survivor was to hold each pool's counter,
the entry point's record, and tiles.

**Fix.** The log admits no rank whose mirrored shard is lost (`View::may_come_back`), and its launcher says why it starts none. That first
fix missed a second holder that stalls, and dies only once the rank is back. So a newcomer also waits until its shard no longer awaits a
second copy.

**What lost.** To make the shard anew, as the unmirrored one is. That would keep the rank, but receipts, partial sums, saves and mutexes all
rely on such a loss being for good, and each would turn a forgotten loss into a wrong answer. To choose hosts among the ranks that have
memory: every program that divides an array among living ranks would still meet the hole. Both were weighed on paper.

**Test.** `tests/stories/rank_with_lost_memory_comes_back.sh`.

**Cost.** After a double loss the job stays short of those ranks. A machine that takes their place only mirrors. A rank that *lives* through
the loss of both its copies, as on a drained node, is still counted, and what is put in its parts gives `FERRY_ERR_LOST`.

**Attack.** An independent test confirmed the last case: if the lowest rank lives through that loss, [every later pool
failed](living_rank_without_memory_fails_pools.md), with a clear error.
