# A folder that is mounted again is never used again

**Found by** an independent test of the operator's side.

**How it showed.** The process of a FUSE file system died, and it was mounted again with every file. After the next crash, the job waited for its log for good.

**Cause.** All paths lead through a descriptor, which stayed with the dead mount.

**Fix.** The folder is opened again by its name if the descriptor gives `ENOTCONN`, as it is after `ESTALE` or a removal. The bare mount point is told apart by its kind of file system.

**Test.** `stories.remounted_folder_is_used_again`, which needs `bindfs`.

**Cost.** None.
