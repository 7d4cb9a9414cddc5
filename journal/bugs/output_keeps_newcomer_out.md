# A job's own output keeps a newcomer out

**Found by** an independent test of the [comparison of inputs](newcomer_runs_other_code.md), which had brought it.

**How it showed.** The command named an output that an earlier run had left. A newcomer that never read it was refused, and the job exited with 1, if a wrapper such as Python's `subprocess` closed descriptors, or if a second rank was started again meanwhile. And a changed input called `test` or `file` was let through.

**Cause.** A closed watch counted as a read. The launcher set off the watch itself, as it opened each named file again to see whether that is code. A word that names a program in `PATH` was never taken for data.

**Fix.** A rank asks `/proc` which files the watch still has, in the nearest of its wrappers that holds it. The launcher remembers which files are data. A word is left out of the data only if it names the very file that counts as code.

| What lost | Why |
|---|---|
| A closed watch counts as no read | A wrapper would hide a changed input. |
| A file that has only grown is output | So is a table with more rows. |
| `fanotify`, which says who has read | It tells that only to a privileged process. |

**Later.** A read by any other process still counted, so [the watch moved into the launcher](stranger_keeps_newcomer_out.md).

**Test.** `stories.output_keeps_no_newcomer_out`.

**Cost.** A few reads in `/proc`, once, in a newcomer whose files have changed.
