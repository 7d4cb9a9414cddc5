# A disk that was not mounted passed for no save

**Found by** an independent test of the saves.

**How it showed.** A whole job ran while its disk was not mounted. It began from nothing, and saved on the bare mount point. The disk later hid that save. The old one was unharmed.

**Cause.** An empty mount point looks like any empty folder. So whatever tells them apart must lie outside the disk.

**Fix.** Each save on a disk other than the root's leaves a note in the user's folder for state, which says where that disk was mounted (`lib/saves/known_disks.h`).
A path that has a note and no save is refused while nothing is mounted there, both to a load and to a save. The message names the note, for a disk that has gone for good.

A fresh machine has no note, and that is just where a job is started again. So a path whose parent is missing is refused too, and ferry makes only the last folder of a path.
We had rejected that, since it stops the first run of a program that saves two levels down. But that is loud, and `mkdir -p` mends it.

**Why the notes stay.** The parent proves nothing if it is the mount point, as with `/scratch/checkpoint`, or if the path is the mount point itself. Nor does it if a job script runs `mkdir -p` each time, which the new error invites.
The notes refuse all three on a machine that has saved there, so deleting them would bring those back. The story makes the parent on the bare mount point to show that.

We had rejected such a note, since machines share a home and not their mounts. So it also has the inode and the time of birth of the mount point's parent, and counts only where those are the same.

| Option that lost | Why |
|---|---|
| Read `/etc/fstab` | It lacks mounts that are made by hand or by a job's prologue |
| One note for each mount point | A job with a private `/tmp` would bar all later saves in the ordinary one |
| A note beside the mount point | That folder is usually root's |

**Test.** `stories.unmounted_disk_passes_for_no_save`, `Formats.OnADiskThatIsAwayAreNeverTakenForNoSave`, `saves.Python` and `saves.HalcyonResumes`.

**Cost.** A few system calls for each save, and up to 16,384 symbolic links in the user's home.

**What remains.** A user or a machine that has never saved to that path has no note, nor has one without a home that it may write. If the parent is there too, their job sees just what a first run sees, so no fix can refuse it.

**Attack.** An independent test saved and loaded on a mounted disk with no home, an empty name for it, one that cannot be written, and with the notes inside the save's folder. None was refused.
By its reading, scenes with the same paths could have met each other's notes on a kernel whose tmpfs has no times of birth. Each now has its own folder for them. Also, one path in 16,384 shares
another's note, and a save there removes it.

**A second attack,** on the missing parent, found nothing. Python's load and save refused eleven spellings, with `..`, `.`, doubled slashes, a blank, `~`, a dangling link and a file on the way, and made no folder.
So did Fortran's open of a padded name, and `halcyon --save a/b`, while `b` and `c/` ran. The manual's examples name a single folder, so none lacks its parent.

**A second reader** of what remains looked for a sign on the bare mount point, and found none that a first run lacks. It is empty, but so is the folder that `mkdir -p` or `mktemp -d` has just made, and the error for a missing parent asks for just that.
It is often root's and closed to the user, but then the first save fails aloud, and the old one is unharmed. `/etc/fstab` would catch some, but would also bar for good a path below an entry that is left unmounted on purpose.
