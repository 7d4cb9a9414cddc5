# A machine or a newcomer adds sums from other code

Code is still compared as told here. The watching of data files has given way to [declared inputs](../declared-inputs.md).

**Found by** an independent test of the pools.

**How it showed.** A first machine with an old image, or a newcomer that came after a module or an input had been edited, added to the same sums. The job exited with 0 and a wrong total.

**Cause.** The first machines' fingerprints were collected and never compared. A fingerprint covered only what the command named as code.

**Fix.** The meeting compares them. A fingerprint also covers shared libraries, and the modules that import statements name. Any other named file may be output, so the launcher watches those that have changed, and a rank is refused at its first entry point if one has been read.

| What lost | Why |
|---|---|
| Digests of `sys.modules` in the state of an entry point | Ranks import different things and the state must be the same. It also misses an import inside a task. |
| An audit hook that sees what Python opens | It cannot be removed, slows calls through ctypes, and sees nothing of C or HDF5. |
| Every named file must be unchanged | A job would shut out all newcomers by writing its output. |

Files that the command does not name, code that is loaded by a computed name, and the environment are still not compared: `tests/open/newcomer_reads_unnamed_input.sh`.

**Test.** `stories.first_machines_run_one_program` and `stories.newcomer_runs_the_jobs_code`.
The second once failed a full run with a total of 9,736 for 2,000, though the newcomer was kept out. Its scene changed the module when one rank had imported it, and a slower one of the first ranks
then imported the new one. A second's delay in one rank showed that each time. The scene now waits for all three. ferry does not compare what the first ranks load after the job has begun, and the known issues say so.

**Cost.** A run of `ldd` and a read of those files, at the start and for each batch of newcomers. If somebody reads a named output on that machine just as a newcomer starts, and it was there before the job, the newcomer is refused for nothing.

**Attack.** An independent test found four ways in which this fix refused a sound newcomer, and an input that it missed. Wrappers, a second newcomer and that input are [mended](output_keeps_newcomer_out.md).
Another reader of the output, such as `tail -f`, and a module that the job writes itself were [mended later](stranger_keeps_newcomer_out.md).
Leaving out modules that were missing at the start would let one in that shadows another.

**An attempt at unnamed inputs.** We watched the working directory as [a named folder](newcomer_reads_changed_folder.md). The newcomer of
`open.newcomer_reads_unnamed_input` was then refused. But so was one after the job itself had rewritten that file, as it would a restart file, and one while
the job's log was being polled. inotify tells neither who wrote nor who read, and a working directory is often shared with other jobs. So that is left to the
program: `env INPUTS=. ./program` names the working directory.
