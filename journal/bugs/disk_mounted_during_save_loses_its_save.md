# A disk that was mounted during a save lost its own

**How it showed.** An independent test of the saves began a save on a bare mount point, and mounted the disk in the middle. The save failed, as it
should. But it then deleted the disk's save, which had the same number.

**Cause.** The failed attempt was withdrawn by its path, which by then led to another folder.

**Fix.** [A save holds its folder open](../pinned-folders.md), and a rank touches only a folder in which it has made the attempt or seen its identity.

**Test.** `stories.disk_mounted_during_save_loses_its_save`, which fails on `9c759a98`. It holds the save at its first write, where the finder's
script raced 256 MiB.

**Cost.** None.
