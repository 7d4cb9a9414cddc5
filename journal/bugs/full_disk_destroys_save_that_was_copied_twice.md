# A failed save destroyed one that had come from a backup

**How it showed.** An independent test of the operator's tools copied a folder during a save and again after it, so `ferry-1.begun` lay beside
`ferry-1.saved`. The next save found the disk full, and deleted the old parts to make room. By reading we found a second way: a whole save was removed
at the start of an attempt if a higher one had a manifest, even without parts.

**Cause.** Tidying trusted the names of the states, which only ferry's own renames keep apart.

**Fix.** An attempt with a manifest is emptied only below one that is saved and has all its parts.

**Test.** `stories.full_disk_destroys_save_that_was_copied_twice`, which fails on `9c759a98`. `Saves.ThatFailLeaveAWholeOneBelowACopyThatWasCutShort`.

The finder met the second way too, which is `stories.refused_save_deletes_only_whole_one`.

**Cost.** None.
