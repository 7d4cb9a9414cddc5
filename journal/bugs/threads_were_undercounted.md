# The launcher asked for fewer threads than a job has

**How it showed.** Eight nodes with one rank and two lanes have 53 threads, and the launcher checked the limits for 44.

**Cause.** Each agent and launcher had gained a thread for its standard error.

**Fix.** They are counted.

**Test.** `limits.ControlGroupFiles.AreAskedForAsManyThreadsAsAJobHas` compares the figure with a running job.
