# A newcomer overwrote copies that it had not delivered

**Found by** [reading parking against the promises](../parking-review.md).

**How it showed.** A newcomer lacked heap while it read what its rank had parked, and again as it took up one of those tasks. The pool
ended without an error, and without that task's sums.

**Cause.** A delivery that fails leaves its tasks in their cells, marked as finished, to be run again. But the newcomer went on to park in
the same areas. The meeting then found a finished task without copies, took its sums to have arrived, and cleared its cell.

**Fix.** A delivery says whether it was complete. After one that was not, the newcomer parks nothing in that pool. To look only for finished
tasks would not do: what is left of an unfinished one's parcels may have a gap.

**Test.** `ParkingWithoutHeap.OverwritesNoCopyThatIsUndelivered`.
