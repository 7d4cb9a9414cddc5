# Heirs lacked fenced sums that no survivor could deliver

**Found by** an independent test of [the rule for heirs](../heirs-and-pools.md).

**How it showed.** A fence inside a task parked 4 MiB, and its rank died. The survivors had too little heap to deliver that, so one began the task again. Then all died. Heirs got `FERRY_OK`, with 196,608 of 524,288 words wrong.

**Cause.** A repeat gives the first run's copies up. Heirs were refused only if that run had been finished. But a fence inside a task parks too, and a task that runs ahead is never marked as finished.

**Fix.** After a delivery has failed, in a meeting or by a newcomer, the tasks that are taken up get a bit in their cells. It is stored with the one that gives the copies up, and goes when the task leaves its cell. Until then heirs are refused all segments with partial sums.
A failed delivery cannot say which tasks had copies, so all get the bit. To refuse heirs during any repeat would have been simpler, but then nearly every earlier death would cost them their outputs.

**Cost.** None in time.

**Test.** `stories.heir_misses_parked_sums_of_repeated_task`.
