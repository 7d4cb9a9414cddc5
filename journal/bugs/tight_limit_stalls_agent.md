# A tight limit on data stalled the agents after a pause

**How it showed.** K38's rest. Under a `ulimit -d` of 1 MiB for each rank of a node, a job started, but did not get going again after one pause.

**Cause.** A rank's bounce buffers never shrink below 1 MiB, and the agent copies what a paused peer does not take. Those copies did not fit.

**Fix.** The agent refuses to start with less than 12 MiB and 2 MiB for each rank, and names the limit. That leaves some slack: on three
nodes, 16 ranks each got through the pause with 23 MiB, and 6 ranks with 17 MiB but not with 13. A job of one node copies nothing, and is let be.

**Test.** `AJob.WhoseAgentsCouldNotOutliveAPauseIsRefused`. `AgentsOutlive.APauseAmongManyRanksUnderALimitOnData` runs just above the bound.

**Cost.** Some jobs that would have run without a fault are refused.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
