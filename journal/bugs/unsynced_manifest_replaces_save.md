# A save whose last sync had failed replaced the earlier one

**How it showed.** The sync after the manifest's rename failed. The call gave `FERRY_ERR_DISK`, but the new save was visible,
and the next attempt discarded the old one. A power cut could then have left neither.

**Cause.** The next attempt trusted a second `fsync`, which may succeed without writing anything.

**Fix.** A failed attempt is withdrawn before the call returns: its manifest is renamed to `discarded`. That is a step of the
collective, and is dealt again if its rank dies, so a rank that wakes late cannot withdraw a save that others rely on.

**Test.** `Saves.LeaveTheEarlierOneWhenTheManifestCannotBeSynced`.

**Cost.** One more round in a save that fails.

**Attack.** A reviewer who did not write it read what a rank does that wakes at each line of `withdraw`, and ran its test
four times on two busy cores. Nothing came of it. The case that the fix left open, a failed sync whose rank dies at once,
was [mended later](rank_dies_in_failed_sync.md).
