# A get from an odd offset tore a word that was being stored

**How it showed.** A rank stored 0 and -1 in turn into aligned words of its unmirrored memory, through `ferry_pointer`. Gets from
offsets 1 and 4 gave thousands of words with half of each, on the same node and from another.

**Cause.** Such stores take no lock. The bytes were copied with `memmove`, whose vectors follow the start of the row and the alignment
of the destination, and so may end inside a word.

**Fix.** Unless both sides consist of aligned words, ranks and lanes copy out of exposed memory with aligned loads
(`memory/ops/load_whole.h`).

**Test.** `Tearing.AGetFromAnOddOffsetReadsWordsThatAreBeingStoredWhole`.

**Cost.** Such gets use loads of 16 bytes, and a lane allocates a buffer for each. Others are as before. Not measured.

**Attack.** A reviewer who did not write it read how it copies short rows and ranges that overlap, ran its test, and found nothing.
