# A fence gave `FERRY_OK` for a lost write, while another call held the news

**How it showed.** `check.local` broke `silent-loss` once, with seed 5. A rank wrote to unmirrored memory on a crashed node, a fence gave
`FERRY_OK` after 0.87 s, and no call beside it told. The records were gone.

**Finding it.** In that job a node is paused, and another crashes meanwhile. The rank was on the paused node. A write to lost memory is
refused once its node knows, so only about 30 ms after waking are open to it. Then every fence of the rank waits for the same repair,
and whichever ends first finds the loss. One of them is usually the opening fence of a collective.

| Load, with seed 5 | Jobs | With the violation |
|---|---|---|
| As it is | 6 | 0 |
| Many refused collectives at the end of each round | 7 | 0 |
| The same, and many more unmirrored writes | 5 | 0 |
| Those collectives at the start of each round, where the pause strikes | 3 | 1, whose rank was in such a collective |
| The same, with the fix | 5 | 0 |

We first suspected parking, merged accumulates and [discarded writes](../held-back-writes-review.md). None touches the marks by which a fence
finds the loss. We also took it that writes to lost memory go on being accepted, which wasted two of the loads. That the first failure was
this bug is inferred from its shape: the usual load has refused collectives too, by `mismatch` and by unsealing a firm seal after a failure.

**Cause.** A fence took what it found out of `WriteErrors`. A collective or an unlock that was then refused put it back, but a flush of
another thread in between found nothing. A pool's claims and meetings kept it until the pool's end, so there a single thread was enough.
What a fence between two rounds had found was never put back for a flush.

**Fix.** Finding takes nothing out. A call has its findings forgotten only when its own status tells them, and serial numbers spare what
has come since. So nothing is put back any more. A claim forgets warnings, which its pool keeps: a stale `FERRY_ERR_UNPROTECTED` would
mislead. Two calls may now tell of the same loss.

Putting back sooner cannot work, since a collective learns only in its last round whether it is refused.

**Test.** `ALossThatACallHasFound.*` and `Fence.ReportsALossThatAPoolHasFound` fail without the fix.
`AnInexactSum.ThatComesDuringACollectiveIsLeftToALaterFence` guards the serial numbers. `silent-loss` no longer excuses a flush by a
`ferry_tasks_next` beside it.

**Cost.** One more load of a flag in each flush and collective.

**Attack.** None by anybody else yet.
