# Without a launcher, a hard limit on processor time killed both holders

**How it showed.** Three nodes started as under MPI, two of them under `ulimit -t 2`. A rank of the third kept writing to memory that those
two held. The kernel killed both agents while their ranks slept, and a get of a fenced word gave `FERRY_ERR_LOST`.

**Cause.** An agent inherits the hard limit from the rank that starts it. It cannot ignore SIGKILL, and needs privilege to lift the limit.

**Fix.** `ferry_init_with` refuses a job of several nodes if a rank that would start an agent has such a limit, as
[`ferry run --survive` does](hard_time_limit_kills_agents.md). Every rank gets `FERRY_ERR_STATE` and the reason, before any agent runs.
A soft limit does agents no harm.

With `ferry run`, whoever cannot lift the limit can leave out `--survive`. Here `FERRY_ACCEPT_CPU_LIMIT=on` does the same. `libarmci` sets it,
since it [keeps one copy](armci_has_one_copy.md) and any death ends its job.

**Test.** `Unlaunched.AHardLimitOnOneAgentsTimeFailsEveryRank`. Jobs that must still start are in `ALimitOnTimeMayBeSoftOrAccepted`,
`AJobOfOneNodeRunsUnderAHardLimitOnTime` and `armci.cpu_limit`. The script that first showed the loss is now refused at its start.

**Cost.** Such jobs are refused even if they would never have reached the limit. There is one more setting.

**Attack.** A reviewer who did not write it put the limit on all ranks under Open MPI, and on one under MPICH. Every rank was refused, none waited, and a second call
with the setting then started the job. A limit on a rank that starts no agent, a job of one node, a single process and `ferry run` without `--survive` were not refused.
