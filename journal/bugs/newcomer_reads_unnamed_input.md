# A newcomer reads other input than the job

**Found by** an independent test of [the comparison of code](newcomer_runs_other_code.md).

**How it showed.** A file that the command did not name was edited, and a rank was killed. Its newcomer added 9 where the others
added 1, and the job exited with 0.

**Cause.** The launcher guessed the inputs from the command's words, and from what was opened while ranks started.

**Fix.** [The program declares them](../declared-inputs.md), and a job that can have newcomers does not pass its first entry point without that.

**Test.** `stories.newcomer_reads_unnamed_input`.
