# A rank died in a failing sync, and a power cut left no save

**How it showed.** The sync after the manifest's rename failed, and its rank died before it could say so. The next attempt, of the survivors or
of a later job, removed the earlier save. The power then failed before that attempt had finished, and neither save was there.

**Cause.** The next attempt synced the folder again, and trusted that. But after a failed `fsync`, a second one may succeed and write nothing.

**Fix.** An earlier save is removed only for a manifest whose own rename and sync are known to have succeeded. If two saves are found, the later
one's manifest is copied, and the copy is renamed over it and synced (`SaveFolder::commit_again`). If any of that fails, both stay.

**Test.** `Saves.OutlastAPowerCutAfterARankHasDiedInAFailingSync`.

**Cost.** One copy of the manifest, after a crash in the last step of a save. If the disk holds both saves and has no room for that copy, saves
fail until some is made. An ordinary save has up to two syncs fewer.

**Attack.** A reviewer who did not write it read it for a rank that wakes in the middle of the copy, and for a copy that could undo a withdrawal, and found no way to either harm.
Whole jobs whose folder failed one call in four, with crashes, always kept their last confirmed save. No power was cut.
