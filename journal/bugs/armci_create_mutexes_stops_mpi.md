# Creating mutexes hung beside an MPI transfer

**How it showed.** An independent test of the connectors called `ARMCI_Create_mutexes` with a receive pending. The job hung, which `6bee394d` did not.

**Cause.** The barrier before an allocation had moved to its callers, to save one for arrays, and this caller was forgotten. MPI makes no progress
inside ferry.

**Fix.** The only functions that allocate and free segments fence and meet by themselves.

**Test.** `Armci.MpiMakesProgressInEveryCollective`.

**Cost.** One more barrier for each segment. Arrays in a slab need none.

**Attack.** An independent test read the change, and [churned groups and their arrays](armci_group_slabs_outgrow_bound.md). It found nothing.
