# A task added what it could not read

**How it showed.** A tester of the C library found it. The README's loop read an unmirrored input, and looked at no status. One node crashed. Gets of its part gave
`FERRY_ERR_LOST`, the tasks added what their buffers held, and the pool ended with `FERRY_ERR_RANKS_FAILED` and a sum of about 780 for 1000.

**Cause.** A pool watched its tasks' calls only for timeouts.

**Fix.** The input is gone, so nothing can give that program its sums. What was wrong is that the pool called them complete. It now ends with `FERRY_ERR_LOST`, as it
did after a task's write to such memory. That goes on record beside the counter before the task leaves its cell, so it outlives the rank.

But a second program may see `FERRY_ERR_LOST` and compute that input again. Its sums are right, and it makes the same transfers as the first. So a task that calls
`ferry_last_error` before it goes on to add is taken to have dealt with the error (`lib/tasks/oversights.h`). Python and Fortran make that call for their programs.

This page first said that no fix was possible. A tester who reviewed it showed that the argument proved only that none is free.

**Test.** `TaskWithLostInput.*`, and `Bindings.FortranLostInput` for the second program.

**Cost.** A task in C that makes up for a lost input, and does not call `ferry_last_error`, now ends its pool with `FERRY_ERR_LOST`. Its sums are right all the same, and
can be read. A task that is told of the loss, by that call or by Fortran's `stat`, answers for what it adds.

**Attack.** A tester who did not write it crashed the node of an input under tasks in C, with gets, requests, vectors, atomics and several threads. Each pool whose tasks did not
look ended with `FERRY_ERR_LOST`. Tasks that caught the error in Python, or took `stat` in Fortran, ran once and ended well, as before. So did Halcyon, the guide's programs and
one job of the check with an unmirrored input, though that client asks about every error and so cannot show this bug. The tests fail without the fix, and passed ten times on two cores.

The cost is a little wider than it says above: `ferry_last_error` excuses only the thread's latest error, so it came too late after a fence that had warned of `FERRY_ERR_UNPROTECTED`.
A pool still ended well with a wrong sum if its tasks only printed that message, ignored `stat`, or read in another thread. The tester also found two cases that this fix had not
closed. A task went on without a mutex that was lost. And a rank died after adding a wrong term, before the loss was on record, and the next run had its input from before the crash.
