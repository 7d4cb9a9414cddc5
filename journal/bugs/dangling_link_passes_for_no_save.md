# A link to a disk that was away passed for a folder without a save

**How it showed.** A checkpoint lay behind a symbolic link to a scratch disk, which was away when the job started again.
`load(missing_ok=True)` gave `None`, and the program's first save then replaced the checkpoint. A tester of the saves found it.

**Cause.** The search for the newest save took a link that leads nowhere for a name that does not exist.

**Fix.** Such a link gives `FERRY_ERR_DISK`, if it is on the way to the folder or stands for a `save-N` above the newest save.
An empty mount point looks like any empty folder, so it still passes for one, but [its save is not replaced](../stored-saves.md#an-empty-mount-point).

**Test.** `Checkpoints.BehindALinkToADiskThatIsAwayAreNotMissing`.

**Cost.** Opening a save makes one `lstat` for each name in the path, and as many for each unfinished attempt. Not measured.

**Attack.** A tester who did not write it tried chains of links, a loop, paths with `.` and `..`, and a dangling link in place of the newest
`save-N` and of its manifest. Each link that led nowhere gave `FERRY_ERR_DISK`, and so did a save through one. A dangling `save-N` below
the newest stopped neither a load nor a save. Nothing was found. The test fails without the fix, and passed eight times on two cores.
