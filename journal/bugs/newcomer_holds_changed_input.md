# A newcomer mapped a changed input

**Found by** an independent test of upgrades.

**How it showed.** Each rank opened a named input with `np.memmap`. The file was replaced, and a rank was killed. The job exited with 0 and a sum of both versions.

**Cause.** The launcher learned of reading from inotify, which tells nothing of a mapping, or of a file that is open and not yet read.

**Fix.** When a rank reports its first entry point, the launcher also looks at its descriptors and mappings in `/proc`. A named file that it holds only to read counts as read.

**What lost.** Counting every open: a newcomer that opens the job's log to append to it would be refused.

**Test.** `stories.newcomer_holds_changed_input`.

**Cost.** One look into `/proc` for each rank and each named file that has been opened and not read.

**What is left.** A shared mapping that can be written, as `np.memmap` makes by default, looks like an output. The files in [a named folder](newcomer_reads_changed_folder.md) came later.
