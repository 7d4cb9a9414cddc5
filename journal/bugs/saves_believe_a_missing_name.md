# Saves believed that a name was missing

**How it showed.** In tests that imitate NFS; nothing ran on a real one. The manifest's rename was sent twice, and so succeeded but reported a
failure. The attempt was withdrawn, but the client still took the manifest for missing. So it stayed, without its parts, and hid the earlier
save. Likewise, a machine that had looked for a manifest too early did not find the finished save.

**Cause.** Both went by `stat`, which a client answers from its cache for up to a minute.

**Fix.** A withdrawal renames the manifest without looking first, and removes the parts only if that succeeds or finds none. The search for a
save opens each folder before it looks for a name there, as the meeting does.

**Test.** `Saves.LeaveTheEarlierOneWhenTheManifestsRenameOnlySeemsToFail` and `Saves.AreFoundByAMachineThatHasMissedTheManifestBefore`.

**Cost.** Opening a save opens each folder on its path. Not measured.
