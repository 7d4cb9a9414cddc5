# A fence forgot a lost put once its node was back

**Who found it.** An independent test of ranks that come back. Reading found the other calls.

**How it showed.** In a long task, a rank put into unmirrored memory. The target's node died, was started again, and its rank joined
the pool. The next fence gave `FERRY_OK`, though a get of those bytes gave `FERRY_ERR_LOST`. Likewise a pool's end said that the sums in a
lost output were complete, `ferry_put_signal` raised a signal for data that had nowhere to go, and `ferry_scatter` did not refuse a lost part.

**Cause.** They all asked whether the rank's unmirrored *shard* is lost. A shard serves again once its rank is back, for new segments.

**Fix.** Loss belongs to a part. A segment remembers the job's count of failures at its making, and a newcomer gets that with the segment.
An unmirrored part is lost if its node has failed since. A write that no flush has covered remembers when its target's node had last failed,
as read before the write is issued. The end of a Python block and the fold of partial sums ask about the part too.

Single gets and puts still ask about the shard, to keep their short paths. The agent finds no such part, and answers `FERRY_ERR_LOST`.

**Options that lost.** Keeping the shard lost would deny the newcomer all unmirrored memory. A test in `check()`, which every use of bytes passes,
would have stopped `ferry_unlock` before it gives up its seat. One count for all unflushed writes would report a loss for a write to a new part.

**Test.** `tests/stories/loss_outlasts_return.sh`.

**Cost.** A rank keeps four bytes for each other rank, and not one.
