# Open: a task adds what it could not read

**How it showed.** A tester of the C library found it. The README's loop read an unmirrored input, and looked at no status. One node crashed. Gets of its part gave
`FERRY_ERR_LOST`, the tasks added what their buffers held, and the pool ended with `FERRY_ERR_RANKS_FAILED` and a sum of about 780 for 1000.

**Cause.** A pool watches its tasks' calls only for timeouts.

**Fix.** None is possible with the calls that there are, and none was built. Take a second program, which sees `FERRY_ERR_LOST` and computes that input again. It makes the same
calls as the first, with the same statuses, and its sums are right. So the end cannot tell them apart. To give `FERRY_ERR_LOST` to both would take a right answer from a
program that carries on as it should. To run the task again would never end. It takes a new call, by which a task says that it has seen the loss.

Python raises, and Fortran stops unless it is given `stat`. `ferry.h` and the model now say that a task in C must look. That is no fix.

**Test.** [`open.task_adds_what_it_could_not_read`](../../tests/open/task_adds_what_it_could_not_read.sh), which is expected to fail.

**Review.** A tester who did not write this page finds that the argument holds only in part. The two programs do make the same calls, and the input is gone, so
nothing can give the first its right sums. But that shows only that no fix is free. A pool that ended with `FERRY_ERR_LOST` would give no wrong answer, and the
second program would need one more call to keep its status. Timeouts are settled in just that way: a run is spoilt even if its task has looked, unless a binding
excuses it. So the bug is open because that change to the interface was not tried, and not because none is possible.

Nor does the argument cover a refusal that passes. With mirrored memory and no crash, a get gave `FERRY_ERR_NO_MEMORY` while its rank's heap was full, and the pool ended
with `FERRY_OK` and 0 for 5. To run that task again would have mended it.
