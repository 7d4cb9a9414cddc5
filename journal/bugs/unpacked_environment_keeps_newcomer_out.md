# A wrapper that unpacked its environment got no rank back

**Found by** an independent test of [the wider search for a job's code](newcomer_imports_other_package.md), which had brought it.

**How it showed.** A wrapper unpacked a Python environment, or installed a package, before it ran the script. Every newcomer was refused for another version.

**Cause.** Code that appears before the first entry point is adopted if all older code is unchanged. That check took the installed files as they were by then, so new ones failed it.

**Fix.** The launcher keeps the whole list of files that it began with, and checks those. A new package that the job's own code imports starts the adoption, as a new module does.

**What lost.** Searching the whole environment again at every job's first entry point. With NumPy, SciPy, Zarr and h5py that holds the launcher's loop for about 0.6 s.

**Test.** `stories.unpacked_environment_keeps_no_newcomer_out`.

**Cost.** Two more walks through the folders of those packages.

**Later.** A wrapper that [replaces an older build](built_program_keeps_newcomer_out.md) needed a fix of its own.
