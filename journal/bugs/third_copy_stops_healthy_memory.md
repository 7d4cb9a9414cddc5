# Open: third copy stops healthy memory

**How it showed.** K32. Rank 0's mirror is being drained. The view store hangs with the move proposed, and the node with the third copy is
paused. The memory then takes no write until the store is back, though its primary and its mirror are healthy.

**Cause.** The primary cannot tell whether the move has been recorded, so it confirms nothing without the third copy.

**Fix.** None, and it can only be shifted. Every move has a last moment at which the primary may confirm a write without the new mirror.
If the store and that node stop just after it, writes must wait, since the old mirror may no longer count and only the store could
make it count again. With [a retiring mirror](move_lands_just_after_death.md) that moment could be put off from the proposal to the
handover. This script would then pass, and the same two faults one round trip later would stop the memory for just as long. To close the
gap, the three nodes would have to outvote each other without the store, which is a consensus of our own. It is the wait that any mirror
causes if it is paused while the store is down. Nothing is lost, and calls give their errors in time.

The plain way out, to confirm without the third copy, is `WITHOUT_WAITING_FOR_THE_TAKER` in `model/handover.pml`. It was tried again once that
model had the retiring mirror, and still loses a confirmed write: the move lands, and the third copy takes over without it.

**Test.** [`open.third_copy_stops_healthy_memory`](../../tests/open/third_copy_stops_healthy_memory.sh), which is expected to fail.
