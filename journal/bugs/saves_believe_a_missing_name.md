# Saves believed that a name was missing

**How it showed.** In tests that imitate NFS; nothing ran on a real one. The manifest's rename was sent twice, and so succeeded but reported a
failure. The attempt was withdrawn, but the client still took the manifest for missing. So it stayed, without its parts, and hid the earlier
save. Likewise, a machine that had looked for a manifest too early did not find the finished save.

**Cause.** Both went by `stat`, which a client answers from its cache for up to a minute.

**Fix.** A withdrawal renames the manifest without looking first, and removes the parts only if that succeeds or finds none. The search for a
save opens each folder before it looks for a name there, as the meeting does.

**Test.** `Saves.LeaveTheEarlierOneWhenTheManifestsRenameOnlySeemsToFail` and `Saves.AreFoundByAMachineThatHasMissedTheManifestBefore`.

**Cost.** Opening a save opens each folder on its path. Not measured.

**Attack.** A reviewer who did not write it ran 32 whole jobs with crashes, pauses and rejoins on an imitated NFS: names remembered as missing or present, late listings,
and links, renames and new folders that succeeded but reported a failure. The last confirmed save was always found. But
[no save could be written](saves_miss_their_new_folder.md) after a look for a folder that did not exist yet. A save whose rename only seems to fail still gives an error.
