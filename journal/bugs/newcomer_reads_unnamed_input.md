# A newcomer reads other input than the job

**Found by** an independent test of [the comparison of code](newcomer_runs_other_code.md).

**How it showed.** A file that the command did not name was edited, and a rank was killed. Its newcomer added 9 where the others
added 1, and the job exited with 0.

**Cause.** The launcher guessed the inputs from the command's words, and from what was opened while ranks started.

**Fix.** [The program declares them](../declared-inputs.md), and a job that can have newcomers does not pass its first entry point without that.

**Test.** `stories.newcomer_reads_unnamed_input`.

**Attack.** An independent test typed `FERRY_INPUTS` in 21 ways. A misspelt name, `(input)`, `a\ b`, curly quotes, a byte order mark, a no-break space and `off` each started the job with a warning, and left the real file unchecked. A missing input is now an error for the first ranks: `stories.inputs_are_listed_as_people_type`.

A folder that is swapped between the reading and the declaration let a wrong newcomer in, and [mostly no longer does](../declared-inputs.md#folders-that-are-swapped). A wrapper that copies the input and then uses `exec` gets the error on the first day, and one that starts the program as its child works.
Two ranks began on a folder of 100,000 empty files in 6 s, on one crowded core. By the code, a newcomer that ends in doubt counts as a crash, so four such starts in ten minutes give its rank up.

Halcyon verified under the rig's `--losses 2`, and the manual's examples ran. The last release's Python example got the error that says what to add, and ran with `FERRY_INPUTS=none`.
The stories on inputs fail on that release. Under AddressSanitizer and UBSan they found nothing.
