# Holders that had been given up answered their own ranks' gets

**Found by** an independent test of [the right to confirm](given_up_holders_confirm_lost_writes.md).

**How it showed.** Both holders of a word were cut off together, and given up with `ferry drain --gone`. The job got `FERRY_ERR_LOST`, and their own ranks went on reading the word.

**Cause.** Only fences needed the right to confirm. A get needed just the other holder's lease. So did an atomic, whose old value is promised to be visible to everyone.

**Fix.** A primary without that right refuses gets and atomics of mirrored memory, and ranks do neither in shared memory. Nor does such a node [vouch](expelled_frozen_rank_reads_sealed_bytes.md) for another.

**Test.** `stories.given_up_holders_answer_own_gets`. The two older stories of larger jobs would have passed if their rank had never taken its order. They now wait for that, heal the cut, and demand `FERRY_ERR_EXPELLED`.

**Cost.** Once the event log and any one node have both been silent for `FERRY_EXPEL`, gets and atomics of healthy memory time out, as fences already did. A node cannot tell that from having been given up.
A local atomic on mirrored memory reads the clock once more.
