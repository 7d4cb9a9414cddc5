# A forked child crashed under UCX

**How it showed.** A tester who attacked [the copies for a child](buffer_is_shared_with_child.md) found it. Under MPICH with UCX 1.13,
every child crashed when it touched memory from `ARMCI_Malloc_local`. After `ARMCI_Finalize` its stores changed the parent's bytes,
which is older than that fix.

**Cause.** UCX hooks `mremap`, and drops the address to move to. So a private copy never took the place of the shared pages.
Python's arrays in place used the same function, and raised `NoMemory`.

**Fix.** Both make the system call directly (`memory/pages/remap.h`). When a job ends, an `madvise` first tells the MPI that the pages
are going.

**Test.** `NewerClients.AForkedChildHasItsOwnLocalMemory` failed before under MPICH. The Python case was checked by hand, before and after.

**Cost.** None.

**Attack.** A tester who did not write it reran the first script, and used Python's arrays in place in ranks that had started MPICH. They
showed another rank's stores, and kept their values through a free, a new segment and the job's end. Before the fix that program raised
`NoMemory`. Nothing was found. Under MPICH the test's child crashes without the fix. The test passed eight times on two cores with each MPI.
