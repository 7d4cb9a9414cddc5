# Halcyon replaced the input of a checkpoint whose disk was mounted late

**How it showed.** By reading. `halcyon --save` found no checkpoint on a bare mount point, and saved its first progress there. The disk came back, and the job's
next save replaced the input of the disk's checkpoint. Only the save after that was refused.

**Cause.** [ferry keeps a missed save](save_on_bare_mount_point_lifts_refusal.md) only in a folder where the job has looked. Halcyon looked in `progress`, and took
that for the answer about `input` too.

**Fix.** A job that starts afresh looks in both. To open a save allows replacing it, so it refuses an input that has no progress beside it. Halcyon saves its
progress first, so such an input is somebody else's, or the disk has come between the two looks.

| Option | Verdict |
|---|---|
| Look at the progress again before saving the input | It only narrows the window. The library's check is tied to the disk on which the save is committed. |
| One save for both | Each iteration would write the whole input again. |
| Let ferry guard the neighbours of a folder that was looked at | A program that looks for a checkpoint, and always replaces a result beside it, would be refused. |
| **Look in both** | Chosen. Only this one was built. |

**Test.** `HalcyonCheckpoint.IsKeptIfItsDiskIsMountedLate` brings the disk before each of the first three saves, and resumes from it. The test after it has the refusal.

**Cost.** Whoever removes a checkpoint must remove both of its folders.
