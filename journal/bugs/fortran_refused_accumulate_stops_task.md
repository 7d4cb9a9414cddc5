# A refused accumulate still stopped a Fortran pool

**How it showed.** On one node, two ranks of two threads ran a pool without `stat`. One rank was paused for longer than `FERRY_TIMEOUT`, in the
midst of an accumulate. The other stopped with `FERRY_ERR_UNREACHABLE`, "the task's earlier writes are still stuck", which ended the job.
So did a task whose accumulates had filled the buffers for unmirrored memory on a paused node.

**Cause.** [The wait through timeouts](fortran_task_stops_in_pause.md) knew only the accumulate that is accepted and not confirmed. One can also
time out before it is accepted, behind another thread's or behind earlier requests.

**Fix.** Such a one is issued again, until `FERRY_GIVE_UP`. As in Python, the library is told so, and does not run the task again for it.

**Test.** `Bindings.FortranTaskInAPause.refused`. The case with threads depends on where the pause falls, and was run by hand.

**Cost.** In a pool each accumulate reads the clock. Not measured.

**Attack.** A reviewer who did not write it had five kinds of accumulate refused three times in a row: plain, backwards, strided with a scale, a vector and an
expression. Every sum was exact, and the task ran once. Threads were not tried again.
