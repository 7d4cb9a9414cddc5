# A Python task that raised ended every rank

**Found by** an independent test of [recorded give-backs](several_bad_tasks_end_job.md). No release had it.

**How it showed.** One task raised an exception that nobody caught. It ended three ranks in turn, and the memory with them.

**Cause.** A loop that is left gives its task back, and a run that was given back counts as no death. A generator cannot tell `break` from an exception.

**Fix.** A Python rank that fails by an exception in its session, or exits with a pool open, first revokes its give-backs since the last meeting. A C or Fortran rank does so in a handler of `exit`.

| Option that lost | Why |
|---|---|
| Record Python's give-backs only at the next meeting | A `break` and a later accident would count as a death in a task again |
| Count give-backs once two ranks have died after them | It would cover C too, but two accidents would then fail a pool, which the independent check forbids |

**Test.** `stories.raising_task_ends_job_of_three` and `task_given_back_before_exit_ends_job`.

**Cost.** Such a rank waits for the ledger as long as a give-back does.

**What remains.** A program that answers a bad task by giving it back and ending at once ends every rank: by `abort`, `_exit` or a signal, which no rule can tell from an accident. `b208ffd2` spared the last rank there, and failed pools
after accidents for it. `open.task_given_back_before_abort_ends_job` shows that. By reading, an `exit` in a signal's handler can wait for a lock of the interrupted call, if the open pool has had a give-back.

By somebody else's reading, the handler also does nothing while another thread of the rank is in a meeting, into which the give-back itself may wake it. That was not run.
