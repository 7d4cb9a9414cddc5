# A read access showed the next segment's bytes

**How it showed.** A tester of the C library found it, with no fault. A segment was freed while a read access to it was open. In a copy the access kept its
bytes. In place it showed zeros and then the next segment's, or the load crashed.

**Cause.** `ferry_free` was refused only for write accesses, and a segment's pages go whatever points into them.

**Fix.** Any open access refuses the free, on every rank and on both paths. Python's blocks that only read are always copies, and still may outlast their segment.

**Test.** `OnEveryPath.OneRanksOpenReadAccessRefusesAFreeAPhaseAndAPoolOnEveryRank`.

**Cost.** A program that never ended its read accesses must now do so before it frees their segment.
