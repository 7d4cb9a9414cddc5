# A refused call hid a lost write from the next flush

**How it showed.** A rank's put to unmirrored memory is lost with its node, before any flush has covered it. The rank then makes a
collective call that is refused, such as an allocation. A flush of that target, or a fence, then gave `FERRY_OK`. Only the next collective
gave `FERRY_ERR_LOST`. After a `ferry_unlock` that failed, the loss was reported for the wrong target: that of the mutex.

**Cause.** Both calls begin with a fence, which takes what the rank's writes have met. A refusal leaves no room to report that. A collective
kept it only for the next collective, and an unlock put it back without the targets.

**Fix.** The fence hands its caller what it has taken, and a call that cannot report it puts it back (`WriteErrors::Taken`). That needs no heap.

**Test.** `Fence.ReportsALossThatARefusedCollectiveCouldNot` and `Fence.ReportsALossThatARefusedUnlockCouldNot`.

**Cost.** The writer may hear of such a loss or warning twice: from its flush, and with all other ranks from the next collective. Speed was not measured.

**Attack.** A reviewer who did not write it read each way out of a collective and of an unlock, and ran its tests on two cores and under both
sanitizers, and found nothing. Nor did anything come of 30 jobs of random threaded programs against a model, each with pauses and one crash, though without unmirrored memory.
