# Fences gave `FERRY_OK` for two copies in one zone, if the other zone was drained

**Found by** an independent test of the operator's tools at `b208ffd2`.

**How it showed.** One zone's only node was drained, and another zone was lost. The drained node took mirrors again until it was full, and the other shards got both copies in the third zone.
Fences gave `FERRY_OK`, so the program had no reason to save. That zone's loss then lost what had been fenced.

**Cause.** `is_huddled` looked for a farther node that lacks room, and passed over all that are vacating. But a drained node stays in the job.

**Fix.** A drained node counts as a farther one that will take no copy, whether it has room or not, since no move brings it one. Only a node that is leaving is passed over. Two copies on one machine take the same path.

**Not mended.** There is still no warning while the only farther node has never declined, and is silent. That was read, and not run.

**Test.** `WholeZones.CopiesThatShareOneAreCalledUnprotectedThoughTheOtherIsDrained` in the simulator.
