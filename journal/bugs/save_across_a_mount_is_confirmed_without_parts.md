# A save across a mount was confirmed without its parts

**How it showed.** An independent test of the saves mounted a disk during a save. The disk had a whole save, and the `begun` file of a failed attempt.
The new save gave `FERRY_OK` with its parts hidden under the mount, and deleted the disk's save.

**Cause.** A comment said that an attempt could not be committed on another disk. But the commit needed only a file of the right name, which every
failed attempt leaves.

**Fix.** [A save holds its folder open](../pinned-folders.md). Before the commit, the first rank follows the path once more, and must find the
attempt's identity and every part there at its full length.

**Test.** `stories.save_across_a_mount_is_confirmed_without_parts`, which fails on `9c759a98`.

**Cost.** The first rank opens each rank's file once. On NFS that is a round trip for each rank; it was not measured there.
