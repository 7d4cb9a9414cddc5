# Fortran refused an unallocated group

**Found by.** An independent test of [the fix for the empty group](fortran_empty_group_is_whole_job.md), which had caused it.

**How it showed.** `ferry_alloc(..., group=g)` gave `FERRY_ERR_ARGUMENT` if `g` was unallocated, or a null pointer. By the standard that
argument is absent, and it had meant the whole job.

**Cause.** gfortran passes such an array as a descriptor without an address, as it does `[integer ::]`.

**Fix.** Only a descriptor with a constructor's stride of 1 and bounds of 0:-1 is an empty group.

**What lost.** Undoing the earlier fix would again give the whole job to `[(i, i = 1, n)]` if `n` is 0.

**Test.** `Bindings.FortranCollectives`.

**Cost.** The bounds of an unallocated array are undefined. If they happen to be just those, the call is refused.

**Undone since,** on purpose: such a group cannot be told from [an empty one that is handed on](fortran_empty_group_is_whole_job.md), and a refusal is the lesser harm.
