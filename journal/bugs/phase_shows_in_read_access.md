# A phase's sums showed in a read access in place, and not in a copy

**How it showed.** A tester of the C library found it, with no fault. A rank kept read accesses open into a phase, to use the values from before it. The one in
place showed each new term, so the same program gave 8 on its own node and 4 on another.

**Cause.** A phase's accumulates go past the rank's accesses, and land in the part. Only write accesses kept a phase from beginning.

**Fix.** Any open access refuses a phase or a pool on its segment, [as it does a free](read_access_shows_next_segment.md).

**Test.** `OnEveryPath.OneRanksOpenReadAccessRefusesAFreeAPhaseAndAPoolOnEveryRank`.

**Cost.** A program that wants the old values during a phase must get them first.

**Attack.** A tester who did not write it tried phases and pools on near and far parts, mirrored and not, with the access on a pool's second output. All were
refused on every rank, and the first output stayed usable. The test fails without the fix, and holds on two cores.
