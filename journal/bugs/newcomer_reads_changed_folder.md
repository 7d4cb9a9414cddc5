# A newcomer read a changed file in a named folder

**Found by** an independent test of upgrades.

**How it showed.** The command named a folder, as for a Zarr array. A file in it was changed while the job ran, and a newcomer that read it was let in.

**Cause.** Only named regular files were compared. A folder can be too large to digest, and may hold the job's output.

**Fix.** The launcher watches named folders while its first ranks are on their way to the first entry point. A file that was there before them, and that they
open only to read, is an input, and is digested then. If it changes, newcomers are judged as for a named file. The first ranks wait for the launcher's answer,
so that nothing counts which they read afterwards.

| What lost | Why |
|---|---|
| Digesting the whole folder at the start | A folder of output would cost as much as one of input, and a large one has no bound. |
| Letting the first ranks go on at once | A file that steers the job, and is read at every step, would pass for an input by a race. |
| Counting every file that is read | Somebody who polled the job's log there got a sound newcomer refused. So empty files and the launcher's output are left out. |

**Test.** `stories.newcomer_reads_changed_folder`. It also demands that a newcomer gets in after seven kinds of harmless change.

**Cost.** If the command of a `--survive` job names a folder with files, the first entry point takes up to 0.1 s longer, and the time to digest at most 128 MiB.
A newcomer that reads a restart file which the job has rewritten there is refused, as it is for a named one. So is one that starts just as others read that file. The folders of `ferry_save` are left out.

**What is left.** Each launcher learns from its own first ranks, so a machine that comes after the change sees none. A file that is added or removed is not noticed.

**Attack.** An independent test tried to break the fix.
New and resumed jobs that kept saving with `ferry_save_all` into a named folder, or below `--dir=.`, got both killed ranks back.
Unlike at `57b06b91`, a newcomer is refused once an older file there is rewritten that its wrapper reads or merely copies aside.
That is [still open](sound_newcomer_is_refused.md).
