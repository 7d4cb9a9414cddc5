# A save that filled the disk at its manifest kept the room

**How it showed.** K37. The parts stayed. The next save must make a folder before it tidies up, so on a full disk it failed
too, for good.

**Cause.** Parts were removed only if writing a part had failed, and only if the first rank lived.

**Fix.** Every failed attempt is withdrawn, by whichever rank is the first: its parts go, and its unfinished manifest is
emptied. A folder in which no proof could be made is removed at once.

**Test.** `Saves.GiveTheirRoomBackWhenTheDiskFillsAtTheManifest`. The folder without a proof has no test.

**Cost.** One more round in a save that fails.

**Attack.** A reviewer who did not write it tried a disk that a killed job had filled, where nobody withdraws. That [still
failed for good](killed_save_fills_disk.md), and is now fixed.
