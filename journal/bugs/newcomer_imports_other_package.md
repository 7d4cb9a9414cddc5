# A newcomer added sums with an upgraded package

**Found by** an independent test of upgrades.

**How it showed.** A package of a virtual environment was changed while a job ran. A newcomer got in with it, and the job exited with 0 and a mixed sum.

**Cause.** The search for a job's code took one step in each direction. It found an environment only beside a word of the command, read no `.pth` file, and did not follow an installed package's imports.

**Fix.** It goes on until it finds nothing new: from a script to its interpreter, from a shell script to all that it names, from an environment to its editable folders, and from a package to its imports.

**What lost.** Asking the interpreter for its path: behind a wrapper nobody knows which it is, and the launcher would run the user's code.

**Test.** `stories.newcomer_imports_the_jobs_packages`.

**Cost.** In a large environment the launcher reads more files, at its start and for each batch of newcomers. Paths that a wrapper computes, and editable packages that a finder maps in place of a `.pth` line, are still not seen.

**Attack.** An independent test found all four ways closed. But the wider search [kept sound newcomers out](unpacked_environment_keeps_newcomer_out.md) behind wrappers that make what they run.
