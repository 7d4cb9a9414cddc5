# A pool waited for a silent holder without a word

**Symptom.** Once late sums were [parked](../parking.md), `Bindings.FortranTaskInAPause.accumulate` and `.vector` hung. They resume the
paused one of two nodes when the rank says that it still waits, and it never did.

**Cause.** The task's 4 MiB of sums used to run out of buffers, so an accumulate timed out, was repeated, and said so. Now they are held
in the heap, and the wait is in the fence of `ferry_tasks_next`. That call outlasts a failover without ever timing out, and only a repeated
call spoke. A task with a few small sums had always waited in that silence.

We first suspected a wait without a deadline, or a claim that had passed sums on one node. A backtrace showed neither: no area had two
copies, so nothing was parked, and the fence would have ended after `FERRY_GIVE_UP`.

**Fix.** A pool's own calls say that they still wait once memory that awaits a holder has shown no life for `FERRY_TIMEOUT`. To let them
time out and be repeated would have given unwatched pools a timeout in every long failover.

**Test.** Those two, unchanged.
