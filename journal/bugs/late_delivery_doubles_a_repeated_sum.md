# A late delivery doubled a sum that another run had made

**Found by** [reading parking against the promises](../parking-review.md).

**How it showed.** A newcomer lacked heap to deliver its rank's copies, ran their tasks again, and died. The next delivery succeeded, and
one sum counted twice, without an error.

**Cause.** A delivery asks only the shards that its copies name. The second run had sent the same part to a partial sum.

**Fix.** Whoever takes a task up again first marks its cell as repeated, and no copy of such a task is delivered. We first meant to ask
all shards. But two runs may also cut a piece, and move their windows, at different places, so their receipts must not be mixed at all.

**Test.** `ParkingWithoutHeap.DeliversNothingThatAnotherRunHasAddedElsewhere`.
