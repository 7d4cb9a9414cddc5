# A look that failed did not guard the save

**How it showed.** An independent test of the saves reached a late disk through a link, and through a mount point of mode 000. `ferry_restore` gave
`FERRY_ERR_DISK`, as for any missing save. The program began afresh, and its first save deleted the real one.

**Cause.** A look was noted only if it returned, so the job passed for one that had never looked.

**Fix.** The look is noted before it begins, and the save only when the program has it: a handle from an open, or a segment from `ferry_restore`. That
also covers a manifest or a part that cannot be read for a moment, a restore without room, and one with the wrong number of ranks.

**Test.** `stories.late_disk_behind_link_loses_its_save`, which fails on `9c759a98`. `MissedSaves.IncludeOneThatCouldNotBeRestored`.

**Cost.** A program that starts afresh when another job's save is damaged can no longer save over it. Nothing tells damage from a copy that is still
arriving, so the operator must move it away. The changelog says so.
