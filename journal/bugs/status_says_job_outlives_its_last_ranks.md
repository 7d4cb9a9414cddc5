# `ferry status` said that a job would outlive its last ranks

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** Two machines of three had rejoined without ranks. The status said "Outlives any one machine", but a crash of the third ended the job, with its memory.

**Cause.** `outlook_of` counted copies and votes, but not ranks.

**Fix.** It also names a machine or zone that has all ranks that have not failed, as `program_needs`.

**Test.** `tests/stories/status_says_job_outlives_its_last_ranks.sh`. `Leaving.AJobDoesNotComeToNeedAKeeperThatCanWriteNoFile` expected the wrong answer after it had killed
one rank of two. It now demands that the last rank needs machine 0, and that neither the log nor the memory needs any.

**Cost.** None.

**Attack, by an independent test.** Read. A healthy job still outlives any machine in --json.
