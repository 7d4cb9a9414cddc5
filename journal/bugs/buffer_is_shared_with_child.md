# A forked child shared the rank's buffers

**How it showed.** A tester of the clients found it. An array from `ferry.buffer()` was handed to a `multiprocessing.Process`. The
child saw the rank's next get, read zeros once the rank had dropped the array, and changed the rank's data with its stores.

**Cause.** A buffer is a shared mapping of the node's memory, which a fork does not copy. That holds for `ferry_buffer_alloc` and
`ARMCI_Malloc_local` too.

**Fix.** The rank copies its buffers just before a fork, and the child moves the copies over them (`lib/node/shared_buffers.cpp`). If there is
no memory for a copy, the child loses access to that buffer, and so crashes if it touches it. The fork itself goes on.

**Test.** `Lifetime.AForkedChildHasItsOwnBuffers` failed before. The case without memory has no test.

**Cost.** Each fork copies the live buffers, which are 512 MiB at most. `vfork`, `posix_spawn` and `system` do not.

**Attack.** A tester who did not write it forked a thousand times while other threads allocated, got and freed, and also after the job,
with 100,000 buffers, under `ulimit -v` and under Open MPI. Children had their own bytes, or crashed as described where there was no
memory. But the fix as first made had two bugs. Under MPICH every child crashed when it touched a buffer, since UCX's hook of `mremap`
drops the new address; for the same reason a buffer stayed shared after the job, as it had before. And a fork hung if it came from a
signal handler during `ferry_buffer_alloc` or `ferry_buffer_free`, or if an older fork handler of the program's waited for a thread that
was calling them. One of two ranks with 100,000 buffers also still shared one after the job. Each child keeps its copy, so four workers
took 400 MiB for a buffer of 100 MiB. The test fails without the fix, and passed five times on two cores.

The first form of this fix could [hang the rank](fork_waits_for_buffers.md), and [crash the child](forked_child_crashes_under_ucx.md).
