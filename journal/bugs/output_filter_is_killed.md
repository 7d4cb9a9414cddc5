# The launcher killed a filter of the output, and exited with 0

**How it showed.** A wrapper sent its rank's output through `gzip`. The file was cut short, and nothing was said.

**Cause.** `Node::tend` killed a node's process group as soon as its ranks had exited, and the janitor killed whatever had left the group.

**Fix.** A group is killed at once only if its node was lost or the job is being ended. Otherwise the launcher waits up to 10 s until it has no
child left, in any group or session, and says so if it then has to kill one.

**Test.** `Run.LetsFiltersOfTheOutputFinish`. `Run.ANormalEndLeavesNothing` now demands the message too.

**Cost.** A job that leaves a daemon behind ends 10 s later.

**Attack.** A reviewer who did not write it tried a filter that needs 12 s. It was killed, and the status was 0. A leftover that reads from a pipe
now gets 10 minutes (`Run.WaitsLongerForAFilterThanForOtherLeftovers`). A job that failed [still killed them at once](failed_rank_loses_its_output.md).
