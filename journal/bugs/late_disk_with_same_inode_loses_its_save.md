# A late disk passed for the folder that it hid

**How it showed.** An independent test of the operator's tools followed a lead. Two young file systems gave their folders the same inode number, and
the job replaced a save that it had never seen.

**Cause.** A folder was known by its inode alone, since a device's number may change when it is mounted again.

**Fix.** It is known by its device, its inode and its time of birth. The finder pointed out that the device is not enough: ext4 gives a folder that is
removed and copied back its old number. A device that changes does no harm, since the save that was opened, and the job's own, are known by their
identities.

**Test.** `stories.late_disk_with_same_inode_loses_its_save`, which fails on `9c759a98`.

**Cost.** After a remount, a job must open a save that *another* job has made meanwhile before it can replace it.
