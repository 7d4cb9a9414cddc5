# An unlock that ran out of heap dropped the warning of its fence

**How it showed.** An exact sum left its range, and an allocation failed in the `ferry_unlock` that followed. Neither that call nor
any later one gave `FERRY_ERR_INEXACT`.

**Cause.** The fence had taken the warning, and the exception passed the place that keeps it for later.

**Fix.** The thread's record is made before the fence, and the swap gives a status instead of throwing.

**Test.** `AFailedAllocation.HidesNoWarningOfAnUnlock`.

**Cost.** None.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
