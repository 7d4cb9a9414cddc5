# Repaired memory waited for the store

**How it showed.** A primary lost the store during a repair. Its new mirror recorded the end, but the shard served nothing.

**Cause.** Agents passed the log on only as far as its last move.

**Fix.** The end of a repair or a rejoin counts as a move, and the mirror tells its primary at once.

**Test.** `Background.APrimaryWithoutTheStoreHearsThatItsRepairHasEnded`.

**Cost.** A little more gossip. Not measured.

**Attack.** A reviewer who did not write it read the fix, and ran its reproducer again. Nothing was found.
