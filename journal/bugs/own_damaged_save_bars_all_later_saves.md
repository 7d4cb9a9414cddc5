# A job could not replace its own damaged save

**How it showed.** An independent test of the saves deleted the manifest of a job's save, or cut its identity. Every later save was refused as if the
damaged one were a stranger's.

**Cause.** Any error while reading made the save's identity unknown.

**Fix.** The identity is in two files, and either is enough.

**Test.** `stories.own_damaged_save_bars_all_later_saves`, which fails on `9c759a98`.

**Cost.** None.

**Attack.** An independent test deleted both files, after which `9c759a98` had gone on saving and the mended version did not. A save without any identity
is now the job's own if it has the number and the folder of the last that the job has made. The story has that case too.
