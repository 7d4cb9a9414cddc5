# A job without a launcher was let in though it would run out of descriptors

**How it showed.** Six nodes of eight lanes started with `ferry_init_with` under a hard limit of 120 open files. Once every rank had put to every
other, fences timed out. In a longer run of twelve nodes under a limit of 110, the job ended, and no message named the limit. No answer was wrong.
Both jobs ran well under a hard limit of 1,024. A low soft limit does no harm, since each agent raises its own.

**Cause.** Only `ferry run` counts what a job will need (`launcher/limits.cpp`). An agent that runs out counts as half-failed, and here several do at once.

**Fix.** The launcher's count of what an agent needs moved to `agent/needs.h`, and `ferry_init` makes it too in a job of several nodes. Node 0 adds
the callers of its store. Every rank gets the error, with the limit that is needed.

**What lost.** A closer count, for the usual case only. It would let in jobs that a wide cut or a flood of strangers then ends.

**Test.** [`stories.mpi_job_counts_descriptors`](../../tests/stories/mpi_job_counts_descriptors.sh), which also runs the job under exactly the limit that was asked for.

**Cost.** The count is for the worst case, so some jobs that ran are refused, such as 300 nodes of four lanes under a hard limit of 4,096.
By the formula, 256 nodes of 16 ranks and four lanes need 3,897.

**Attack.** An independent test ran MPI jobs under a hard limit of 1,024. Two nodes of eight ranks, and eight of four, run as before. 66 nodes of four lanes, which used to
finish a put from all to all, are now told to raise it to 1,227.
