# A task's calls had no timeout

**How it showed.** One node of two was paused for 7 s. A task's accumulates waited for the whole pause, with no error, though `FERRY_TIMEOUT`
was 1 s.

**Cause.** The fix for [pause_fails_call_of_task](pause_fails_call_of_task.md). A pool's loop need not look at statuses, so a task's calls were
made to wait for mirrored memory without limit.

**Fix.** They time out again, and the pool sees to it that a status which is ignored does no harm.

- An accumulate into an output that times out is deferred, and gives `FERRY_ERR_TIMEOUT`. So it need not be issued again.
- A run that goes on after any other transfer was refused, or while a wait has timed out, is spoilt (`lib/tasks/lapses.h`). Its further
  accumulates are dropped, and `ferry_tasks_next` hands the thread the same task. The calls that it made before the lapse are dropped then.
  That takes no tally, so it works for unmirrored outputs too, and does not count towards the three tries.
- A run that issues the same call again at once, or finishes or abandons the request, is not spoilt. So a pause costs a careful program no repeat.

To refuse the accumulates of a spoilt run would have had a program that issues them again spin for ever. To spoil every run with a lapse would
have repeated the puts and atomics of careful programs.

One case cannot be told from a careful program: a task that ignores a refused get, uses the buffer, and next makes the very same get into the
very same buffer. The same goes for two equal accumulates in a row, where the first can be neither issued nor deferred.

**Test.** `TaskInAPause.*`. The check's rule `task-deadline` fails every job again.

**Cost.** A careless task is begun again, once for each timeout that it passes over. A program that stops at any error needs a
long `FERRY_TIMEOUT` to sit out a pause, in a task as elsewhere. Each transfer tests a flag; speed was not measured.
