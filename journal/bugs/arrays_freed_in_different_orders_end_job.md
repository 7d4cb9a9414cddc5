# Arrays that were freed in different orders ended the job

**How it showed.** [TAMM](../tamm.md) frees tensors in the order of their heap addresses. Its `Test_Ops` ended with "the ranks are
freeing different allocations".

**Cause.** `ARMCI_Free` freed one array on all ranks. In ComEx each rank only frees its own part.

**Fix.** Every member counts each array's parts that are still held, and the array goes with the last. One reduction of four
words finds the usual case, in which all name the same. Otherwise a second gathers the names. A part is zeroed only when the
array goes, so a late write cannot reach the next array. Freeing a part at once was no choice: a slab's blocks must be the
same on all members.

**Test.** `Slabs.RanksFreeTheirPartsInDifferentOrders`, `LittleMemory.ArraysThatAreFreedInDifferentOrdersMakeRoom`.

**Cost.** A second reduction, of 16 bytes a rank, if the names differ or a part is empty. A program that frees different arrays
by mistake is no longer told.
