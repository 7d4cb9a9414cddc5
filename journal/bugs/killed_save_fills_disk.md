# A job that was killed while it saved could leave no room for any later save

**How it showed.** A variant of [K37](failed_manifest_keeps_its_room.md). If the whole job dies once its parts have filled
the disk, nobody withdraws them. Every later save then failed at its first `mkdir`.

**Cause.** Earlier attempts were removed only after the new one had its folder.

**Fix.** If there is no room to begin, the first rank names the latest attempt in a round. It then removes the parts of all up
to that one, except the save, and begins again. The round keeps a rank that wakes late away from later attempts.

**Test.** `Saves.MakeRoomOnADiskThatAKilledJobHasFilled`.

**Cost.** Three more rounds in a save that finds the disk full.

**Attack.** A reviewer who did not write it read whether making room can remove the save, if the highest attempt is saved or is committed
late, or if the first rank wakes late. They ran its test, and found nothing.
