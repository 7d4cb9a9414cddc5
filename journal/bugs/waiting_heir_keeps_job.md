# An heir that waited for the others kept its job for good

**Found by** an independent test of [heirs](../lives.md).

**How it showed.** A newcomer polled a word before its entry point. All ranks had failed, so no sign came, and the job never ended.

**Cause.** Nothing limits an heir's time, and nothing told it that it waited in vain.

**Fix.** Nobody writes once all ranks have failed. So an heir's `ferry_wait_until` gives `FERRY_ERR_DEAD_RANK` after one look, even if it has been shown the deaths.
A get gives that too, once the heir has for `FERRY_GIVE_UP` only repeated earlier gets. It brings its bytes all the same, and the heir may go on.

**What lost.** To kill an heir after some time. `stories.slow_heir_outlasts_give_up` has one that makes no call for longer than `FERRY_GIVE_UP`, and then saves the only copy.
Until it reads, that looks the same as one that hangs, before `ferry_init` or after it. So one that hangs still keeps the job, as a rank that hangs would. So does one that ignores the error, or polls by gathers, accesses or a pointer.

**Test.** `stories.waiting_heir_keeps_job`.

**Cost.** An heir that gets the same bytes again and again for another reason has an error in each `FERRY_GIVE_UP`. Every get reads one more flag.

**What is left** is shown by `open.hanging_heir_keeps_job`.
