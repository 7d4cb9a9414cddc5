# Open: a job without a launcher is let in though it will run out of descriptors

**How it showed.** Six nodes of eight lanes started with `ferry_init_with` under a hard limit of 120 open files. Once every rank had put to every
other, fences timed out. In a longer run of twelve nodes under a limit of 110, the job ended, and no message named the limit. No answer was wrong.
Both jobs ran well under a hard limit of 1,024. A low soft limit does no harm, since each agent raises its own.

**Cause.** Only `ferry run` counts what a job will need (`launcher/limits.cpp`). An agent that runs out counts as half-failed, and here several do at once.

**What was tried.** No change. The launcher's count is for the worst case, with a wide cut or a flood of strangers. In `ferry_init` it would refuse MPI jobs
that should fit, such as 300 nodes of four lanes under a hard limit of 4,096. A closer count needs measurements at that size.

**Test.** `tests/open/mpi_job_outgrows_descriptors.sh`. With `LIMIT=1024` it is the control.
