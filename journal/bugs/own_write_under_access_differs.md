# A rank's own write under its access was kept in place and lost in a copy

**How it showed.** A rank accumulated into an element of its open write access, fenced, and ended the access. In a private copy
the term was lost.

**Cause.** Nothing applied the rank's writes to the copy, and the end put all of it back. Likewise a get or an atomic saw the
rank's stores only in place.

**Fix.** A copy now behaves as an access in place does (`under_accesses.cpp`). Writes are applied to every access that they touch,
gets show the stores, and an atomic first puts its element. Two things are refused on every path, since no copy could show them:
arithmetic on an element that an access covers only in part, and a mutex under a write access.

**Test.** `OnEveryPath.RandomNestingsOfAccessesAndTransfersFollowTheModel`,
`Pause.AccessesOnAnOldCopyKeepTheirBytesAndShowTheRanksOwnWrites` and `OnEveryPath.WhatAnOpenAccessCouldNotShowIsRefused`.

**Cost.** Each transfer reads one more counter, and takes a lock while any access is open. One under an access makes a temporary
copy, and a get under a write access is complete on return. Not measured.

**Attack.** A reviewer who did not write it ran random puts, sums, fills, atomics, stores and inner accesses under a write access against a
model, 25 times, while the primary and the mirror were paused, and then crashed the primary. Nothing differed. By reading: libarmci opens no
accesses, and Python and Fortran pass the new refusals on.
