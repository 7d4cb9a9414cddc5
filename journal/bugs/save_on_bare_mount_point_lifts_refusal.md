# A save on the bare mount point let the next job replace the real one

**How it showed.** A job that restarts in a loop had saved step 3. With its disk away, the next run found no save, and saved step 1 to the bare mount point.
The run after that opened step 1. The disk came back, and that run's step 2 replaced step 3, without an error.

**Cause.** [The refusal](../stored-saves.md#an-empty-mount-point) held only where a process had found no save. The third run had found one.

**Fix.** A process notes the save's identity and the folder's inode wherever it looks. It replaces its own jobs' saves, the one that it found, and any in the very
folder where it found one.

| Option | Verdict |
|---|---|
| Only the identity | A program that opens a save, lets another job replace it, and then saves there would be refused, though nothing was mounted. |
| Only the inode | Some file systems renumber inodes, and a job would be refused the save that it had just opened. |
| The device too | Its number may change at each mount, as under an automounter. |
| **Either the identity or the inode** | Chosen. |

**Test.** `MissedSaves.AreNotReplacedByAJobThatWentOnFromAnEarlierOnesSaveToTheBareMountPoint`. The two tests after it hold the first two rows.

**Cost.** Once a process has opened any save, each of its saves lists the folder and reads an identity, as opening does. Not measured. A program that opens a
save, and saves after another job has made the whole folder anew, must open it again first.
