# A task's accumulates had no timeout

**How it showed.** One node of two was paused for 7 s. A task's accumulates waited for the whole pause, with no error, though `FERRY_TIMEOUT`
was 1 s.

**Cause.** The fix for [pause_fails_call_of_task](pause_fails_call_of_task.md). A pool's loop need not look at statuses, so a task's calls were
made to wait for mirrored memory without limit.

**Fix.** A task's accumulates into the outputs, its flushes and its fences time out again. A status that is ignored does no harm.

- An accumulate into an output that times out is deferred, and gives `FERRY_ERR_TIMEOUT`. So it need not be issued again.
- A run in which a read has timed out, or that passes over a refused write, is spoilt (`lib/tasks/lapses.h`). Its further
  accumulates are dropped, and `ferry_tasks_next` hands the thread the same task. The calls that it made before the lapse are dropped then.
  That takes no tally, so it works for unmirrored outputs too, and does not count towards the three tries.

To refuse the accumulates of a spoilt run would have had a program that issues them again spin for ever.

**Test.** `TaskInAPause.*`. The check's rule `task-deadline` fails every job again.

**Cost.** A spoilt task is begun again. A program that stops at any error needs a long `FERRY_TIMEOUT` to sit out a pause, in a task as
elsewhere. Each transfer tests a flag; speed was not measured.

**Attack.** At first all of a task's calls timed out. A reviewer who did not write it ran the README's loop through long pauses, and got
[wrong sums in six ways](task_uses_bytes_that_never_came.md). So [its other calls wait again](task_get_waits_without_timeout.md).
