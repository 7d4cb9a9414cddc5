# A wrapper that replaced an older build got no rank back

**Found by** an independent test of [the wider search for a job's code](newcomer_imports_other_package.md), which had brought it.

**How it showed.** A wrapper brought its program up to date, as `make` does, and ran it. If an older build had been there, every newcomer was refused for another version.

**Cause.** Only new files were adopted at the first entry point, since an older one may have been changed just after the first ranks read it.

**Fix.** For a program or a library that doubt can be settled. `/proc/PID/maps` of a rank that reports its entry point has the name and the inode of each file that it runs.
A replaced file is adopted once some rank is seen to run that very file.

**What lost.** Asking only the ranks that report first. They may be dead before the launcher has looked.

**Test.** `stories.built_program_keeps_newcomer_out`. It also replaces the program during a slow start, and that build must not be adopted.

**Cost.** Under `--survive`, the launcher reads the running program once more at the first entry point, and the first MiB of each of its libraries.

**What is left.** Nothing shows which version of a script or a Python module a process has read. So a wrapper that rewrites an older one with other text still gets no rank back.

**Attack.** An independent test tried to break the fix.
A wrapper rebuilt an older program and its library with real `make`, and two ranks were killed in turn. Both came back; at `57b06b91` neither did.
