# A write under the rank's own access waited without limit

**How it showed.** With its agent or the mirror paused, a rank wrote to bytes that it had open in place. The call did not return,
whatever `FERRY_TIMEOUT` said.

**Cause.** The first fix of [store_lost_after_own_write](store_lost_after_own_write.md) waited until the lane had applied the write.
It could not give up, since the write would then have landed on later stores. Nor could it take the write back: the lane may be
paused halfway through it.

**Fix.** The lane no longer applies it there (`in_place_writes.h`). The rank stores the outcome, and sends it as a put or a swap with
the flag `Action::stored`. A primary whose copy still has that access only logs it. Bytes outside the access travel as before. A write
under a read access still lands by itself, and gives `FERRY_ERR_TIMEOUT` if it is late: there are no stores to lose.

**Test.** `UnderAnAccess.*`, `Repair.CountsEachSumUnderAWriteAccessOnce` and `AFailedAllocation.SpoilsNoWriteUnderAnAccess`.

**Cost.** One more flag in the protocol. An accumulate under a write access in place also mirrors the rank's stores to its elements.
Other ranks' writes to those bytes, which were always barred, are no longer atomic with it. Speed was not measured.

**Attack.** A reviewer who did not write it broke it twice: see [atomic_under_access_gives_new_value](atomic_under_access_gives_new_value.md)
and [inexact_sum_under_access_is_forgotten](inexact_sum_under_access_is_forgotten.md). The reviewer also ran random vectors of puts and of
scaled real and complex sums across the edges of an access, 24 times, while two other ranks added to bytes beside it. A holder was paused or
the mirror crashed, and then the rank or its node was killed. Nothing differed from a model. Moves and a forged flag were only read.
