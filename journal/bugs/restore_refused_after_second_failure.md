# A restore that fitted was refused when a second rank failed

**How it showed.** One rank had died before a restore, and another died during it. On full nodes the survivors got
`FERRY_ERR_NO_MEMORY`.

**Cause.** The parts were dealt again, and that of the first dead rank was given new room while it still had the old.

**Fix.** A failed rank's part is dropped before it is given room.

**Test.** `Saves.AreRestoredOnFullNodesWhenOneRankHasFailedAndAnotherFails`.

**Cost.** One small message for each failed rank.

**Attack.** A reviewer who did not write it read whether the drop can meet a part that counts, and ran its test four times on
two busy cores. Nothing came of it.
