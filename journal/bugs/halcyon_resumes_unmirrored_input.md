# A resumed Halcyon said that its input was mirrored, and it was not

**How it showed.** A job saved with `--no-mirror`, and was resumed without it. One crash then ended it with `FERRY_ERR_LOST`.

**Cause.** `ferry_restore` made the input with the options of the save.

**Fix.** The job keeps the segment that it has allocated, and fills it with `ferry_saved_read`.

**Test.** `HalcyonCheckpoint.IsMirroredAsTheJobThatResumesAsks`.

**Cost.** The input is read a block at a time, each with its own `open`. Not measured.

**Attack.** A reviewer who did not write it ran the reproducer, and resumed with parts of 0.45 MiB on fewer ranks than had
saved. Every run verified.
