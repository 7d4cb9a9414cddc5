# A read access showed the next segment's bytes

**How it showed.** A tester of the C library found it, with no fault. A segment was freed while a read access to it was open. In a copy the access kept its
bytes. In place it showed zeros and then the next segment's, or the load crashed.

**Cause.** `ferry_free` was refused only for write accesses, and a segment's pages go whatever points into them.

**Fix.** Any open access refuses the free, on every rank and on both paths. Python's blocks that only read are always copies, and still may outlast their segment.

**Test.** `OnEveryPath.OneRanksOpenReadAccessRefusesAFreeAPhaseAndAPoolOnEveryRank`.

**Cost.** A program that never ended its read accesses must now do so before it frees their segment.

**Attack.** A tester who did not write it tried near and far parts, mirrored, unmirrored and sealed segments, a group's segment, and an access that a thread had
opened twice and ended once. Every free was refused on every rank, and worked once the access had ended. The test fails without the fix, and holds on two cores.
