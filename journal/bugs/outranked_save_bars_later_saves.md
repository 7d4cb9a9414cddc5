# A replaced save that a crash had left barred all later ones

**How it showed.** An independent test of the mended saves left an old save below the newest, as a crash just after a commit does. A job loaded the
newest, and the folder then got another inode. Every save was refused. `9c759a98` did not have this bug.

**Cause.** Two fixes met. The guard had come to [cover lower saves](missed_save_with_lower_number_is_deleted.md), which no job ever opens. Only the
folder's identity excused them, and that had come to [include the device](late_disk_with_same_inode_loses_its_save.md), which changes with a new mount
and differs on a newcomer's machine.

**Fix.** A job remembers the number of the save that it has opened. Lower ones may go, as long as the folder's highest is that save or the job's own.

**Test.** `stories.outranked_save_bars_later_saves`.

**Cost.** None.
