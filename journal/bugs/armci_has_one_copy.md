# Bound: armci has one copy

**How it showed.** K44, N8. Under `libarmci` the agent of node 1 crashes after a fence, and its data is lost with the job.

**Cause.** `armci/memory.cpp` allocates unmirrored memory, because Global Arrays stores through plain pointers.

**Fix.** None is possible for a crash, in this library. When a node dies, MPI ends the job, so nobody is left to read a second copy. An MPI
that lived on would not help: the program's own collectives name the dead ranks, their private state is gone, and ARMCI has no way to tell
a program so. If only the agent dies, its ranks' memory is still there, and a new agent could in principle serve it. But the record of
which accumulates it had applied died with it, and there is no mirror to ask, so repeats could count twice. A mirror would not hear of
stores through pointers, and so would come to hold wrong bytes.

Pauses and cuts cost only time. With the default settings, a job of three nodes came through a pause of 75 s of the agent that keeps the
log, one of another agent, and a cut of all links for as long. It ends only after `FERRY_GIVE_UP`, which is the one error that ARMCI can give.
One fault was found there and mended: time for which the waiting rank was itself stopped counted towards that limit, so a suspension
could end the job.

**Test.** `mpich.armci.suspension` and `openmpi.armci.suspension`. For the crash,
`open.armci_has_one_copy`, which is expected to fail.

**Cost.** None.

**How it ended.** The argument above was read again, and holds. The case is [not promised](../../docs/not-promised.md). The script that was
expected to fail has gone, and [`bounds.armci_ends_the_job_at_a_loss`](../../tests/bounds/armci_ends_the_job_at_a_loss.sh) asserts what is documented.

**A second look,** by a tester who wrote neither. The argument holds. The script would have passed a job that gave the message and then hung until its
time was up, and no longer does.
