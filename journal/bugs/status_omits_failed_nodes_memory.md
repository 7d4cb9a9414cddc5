# `ferry status` left out the memory of a failed node

**How it showed.** One node of three crashed. While 768 MiB of its rank had one copy, `ferry status` said that nothing was
unprotected. Killing the holder on that word lost the memory. A tester of the saves and the operator's tools found it.

**Cause.** The sums were over the ranks of the nodes that report. A failed node gives no report, and a rejoined one reports 0.

**Fix.** The holders of a shard speak for a rank that has failed or is not seen. If no node seen knows the size, as while a
shard is orphaned, the text names the rank. `--json` always does, in `unprotected_ranks`.

**Test.** `Copies.TheMemoryOfAFailedNodeStillCounts` and `Copies.AShardOfUnknownSizeIsNamed`.

**Cost.** None in a job. A holder reports the room that its copy takes, which may be a little more than was allocated.

**Attack.** A tester who did not write it reran the first script, and killed one node of two, one and then another of four, and two of five
at once, with two ranks on each. Text and `--json` gave the right sums each time, and left out a shard that was lost. Nothing was found.
Both tests fail without the fix, and passed eight times on two cores.
