# A backup that was taken during a save passed for no save

**Found by** an independent test of the operator's tools. `9c759a98` has it too.

**How it showed.** A folder was copied with `cp -a` and `tar` while a job saved there back to back. Of 189 copies, 9 opened as "no save", so a job
that was restored from one began from nothing, with no error. For one of them the tool had reported success.

**Cause.** The copy got the new attempt before its commit, and the old one once it was discarded or gone. A job that is killed in its first save
leaves the same files, and there "no save" is right. Nothing recorded that there had been a save.

**Fix.** A finished save leaves the empty file `ferry-has-saved` in the folder, before it removes the one that it replaces. A folder with that file
and no save is an error. The file is made only when the save can no longer be withdrawn, so neither a crash nor a failure in a first save
leaves it. No step of a save has moved, and a save that cannot make the file still succeeds. Earlier versions ignore it.

At first the file alone counted for nothing, so that removing every `save-N` stayed a way to begin afresh. An independent test then put one other file of 30 MB in the folder:
18 of 30 copies by `cp -a` and 8 of 30 by `tar` got no `save-N` at all, and passed for no save. So that exception went. No document had named that way.

**Options that lost.** A note in the new attempt, of the save that it is to replace, misses a copy that listed the folder before that attempt began. The folder's
inode in the file would tell a cleared folder from a copy, but not from one that a purge has emptied.

**What it cannot tell.** A copy lacks the file if it listed the folder before this version had finished a save there.

**Test.** `stories.backup_during_save_passes_for_none` builds seven such copies from a job that is killed before its commit, and fails without the fix.

**Cost.** One more file in the folder, and one more `stat` call in a save. Whoever removes the save but leaves that file gets an error, which names the file to remove.

**Attack.** An independent test killed saves, or gave them `ENOSPC` or `EIO`, at each `mkdir`, rename, sync and removal, in new, cleared, torn and used folders and in one of the release. No save was lost, no first save left an error behind, and the next save always succeeded. With the file alone counting, none of 315 copies by `cp -a`, `tar` and `rsync` passed for no save. A disk with no inode to spare for two saves now needs one more.
