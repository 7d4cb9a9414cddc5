# A newcomer read a replaced input that ranks had opened for update

**Found by** an independent test of the operator's tools.

**How it showed.** Each rank opened a named input with `O_RDWR`, as Fortran's plain `OPEN` does, and read it at every step. An editor replaced it. A newcomer was let in, and read other values than the rest.

**Cause.** A file that is [held for writing](newcomer_holds_changed_input.md), and has not been read yet, passed for an output.

**Fix.** Before newcomers start, the launcher looks whether a running rank can still read a deleted file of that name, through a descriptor or a mapping.
If so, the file is an input, and a newcomer that opens another version is refused.

**What lost.** Counting every file that is open for update. That is how Fortran and HDF5 hold their output.

**Test.** `stories.newcomer_reads_input_opened_for_update`.

**Cost.** If the command names a file, one look into `/proc` for each rank of the machine, for each batch of newcomers.

**What is left.** That takes a survivor on the newcomer's machine. Such a file that is changed in place, or whose old version is kept under another name, still passes for an output.

**Attack.** An independent test tried to break the fix.
An untouched output held with `O_RDWR` keeps nobody out.
Unlike at `57b06b91`, one that is rotated (compressed and made anew) does, though nobody reads it.
It also saw that the fix had weakened `stories.newcomer_holds_changed_input`, which used to demand that a newcomer gets in after its output was replaced.
[The refusal stays](sound_newcomer_is_refused.md). At the entry point, the newcomers of both stories hold the file with `O_RDWR` and have not read it. To admit one is to admit the other, and a wrong answer is worse.
