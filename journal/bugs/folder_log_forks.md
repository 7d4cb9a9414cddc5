# A folder that misbehaved gave the log two histories

**How it showed.** In tests of [the log in the folder](two_machines_lose_their_keeper.md) alone, a launcher wrote a second history in each of these cases.
A damaged or cut file was believed. A missing one passed for the end of the log. A folder that had gone back to an older state stayed open for others,
while the keeper went on in its memory. So it did if only the keeper's machine had lost its access (`ESTALE`), or if another machine had used a folder that came back.

**Cause.** The files were bare events, and were not synced. Any missing name meant a removal, and the keeper closed the log where it thought the end was.

**Fix.** Each file has a checksum, and a digest of the log so far, which a launcher compares with its own history (`store/log_files.h`). Files and
names are synced before anybody hears of them. Each look checks the last file, and mends it if need be. After an absence, the names are searched for a gap.
A keeper that leaves the folder closes the log where it ends now. If another has gone on there, the keeper ends, and leaves the folder alone.
`ESTALE` means a removal only if the folder is missing by its name too.

**What remains.** A folder that loses events which only a dead machine has seen. Between the return of a folder and the keeper's next look, both may go on.

**Test.** In `store.FolderLog`: `NobodyGoesOnFromADamagedFileOrAGap`, `NobodyGoesOnFromAnotherHistory`, `AFileThatIsCutIsMended`, `AnOlderStateIsClosedWhereItEnds`,
`AKeeperThatHasLostItsAccessWaits` and `AKeeperEndsIfAnotherHasGoneOnInAFolderThatComesBack`. Also
`launcher.Leaving.AKeeperThatHasLeftTheFolderYieldsToAMachineThatWentOnThere`. Nothing tests the syncs, and nothing ran on a real NFS.

**Cost.** A new format for the files. Two syncs for each batch, which took 5 ms together on a busy local disk.

**Attack.** A reviewer who did not write it read the checksums, the digests and the closing of the log, and ran the tests of `store.FolderLog`.
That found no second history. No new kind of damage was tried.
