# A pool ended well with a wrong sum, if a marked rank shared its bad value and then died

**How it showed.** Tasks keep what they have worked out in a segment, for all ranks. One passed over a failed get, and put 7 there in place of 5. Its
accumulate was refused, at which it exited. Another rank ran the task again, read the 7, and the pool ended with `FERRY_ERR_RANKS_FAILED` and a sum of 7.
One error is enough, since the mark itself brings the death about: so it does to Fortran without `stat`, and to Python.

**Cause.** [The mark](../errors-in-tasks.md) died with its rank, on the ground that all else does too.

**Fix.** The ledger has a word for each rank. A marked rank stores its mark there, and waits for both copies, before any put, fill, atomic, lock, unlock,
access or accumulate outside the outputs. If it cannot, that call gives `FERRY_ERR_UNREACHABLE`. The survey that follows a failure reads those words.

| What lost | Why |
|---|---|
| Refuse a marked rank's writes | It is the shortest. But ranks that wait for a flag of its would hang, and a program could not tell the others to stop. |
| Record every mark at once | That covers pointers too. But a rank that just exits at its first error would fail a pool that the others can finish. |
| One word for all ranks, and no `ferry_tasks_unwatch` once it is written | We built this first. A thread that deals with its errors can fail and write between the pool's beginning and that call, and so fail the pool. Erasing needs a word for each rank. |

What a task hands on in other ways, through `ferry_pointer`, an access that it never ends, a file or MPI, is still beyond the pool's sight.

**Test.** `AMarkedRank.FailsItsPoolIfItWritesAndThenDies`, for five kinds of write, and the rest of `tests/faults/task_marks.cpp`.

**Cost.** A write tests one more flag, or two in a watched pool. The ledger has 8 bytes more for each rank, and a survey one more get for 512 ranks.
