# A failed malloc or a limit's signal ended the launcher, and all its nodes with it

**How it showed.** Found by trying on the launcher what [agents](agent_without_memory_exits.md) had learnt to outlive. One
`malloc` that failed aborted it. So did `SIGXCPU`, and `SIGXFSZ` when it wrote that a node had died to a log file that had
reached `ulimit -f`. Every copy on its machine went with it.

**Cause.** It had no new-handler, and left both signals at their defaults.

**Fix.** Once it has started its nodes, it waits for memory as an agent does, for up to a minute
(`base/sys/wait_for_memory.h`). It blocks both signals; its children still start with the defaults.

**Test.** `limits.LaunchersOutlive.*`.

**Cost.** `SIGXCPU` to the launcher alone no longer ends a job. Messages to a full log file are lost.

**Attack.** A reviewer who did not write it read which signals its children start with, ran its tests, and found nothing.
