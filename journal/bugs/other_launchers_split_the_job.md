# Under other launchers, each copy silently became a job of one rank

**How it showed.** `mpiexec.mpich -pmi-port -n 2 ./program` printed "rank 0 of 1" twice, and exited with 0. So did a program with the variables of PMIx, PALS,
Flux or `pbsdsh`, and so did `ferry run`.

**Cause.** The check knew three variables, each a count of all copies. These launchers set none of them, and most give no such count at all.

**Fix.** The table in `base/config/other_launchers.cpp` has three kinds of sign: a count of all copies, a count of those on this machine, and a copy's number. Any of them can
show that there are several. Only the first can show that there is one, and so end the search. Inner launchers come first, since tasks inherit the variables of whatever started the daemon.

| Launcher | Variables | Known from |
|---|---|---|
| MPICH's and Intel's `mpiexec -pmi-port` | `MPI_LOCALNRANKS`, `PMI_ID` | A run of MPICH's |
| MVAPICH's `mpirun_rsh` | `MV2_COMM_WORLD_SIZE`, and `MVP_` in version 3 | Its source; the second from memory |
| `jsrun` | `JSM_NAMESPACE_SIZE` | Programs that read it |
| `prterun` and others with PMIx | `PMIX_RANK` | A run of `prterun` by the finder |
| Flux | `FLUX_JOB_SIZE`, which a broker removes for its batch script | Its source |
| PALS | `PALS_LOCAL_SIZE`, `PALS_RANKID` | Sites' scripts |
| Cray's older `aprun` | `ALPS_APP_PE` | Sites' scripts |
| `blaunch` | `LSF_PM_TASKID`, from 1 | Open MPI's source |
| `pbsdsh` | `PBS_VNODENUM`, `PBS_NODENUM`, `PBS_TASKNUM` | The batch script's values from logs; the tasks' from memory |

Only MPICH's was run with the fix. The tests imitate the others.

**What cannot be told.** With a number alone, the first of several copies looks like a single task. It runs, and all others are refused, so the launch fails aloud. To refuse it too
would end `prterun -n 1 ./program`, which is right today. The other way round, a single task that `pbsdsh` starts on a later node, or after an earlier task, is refused until `FERRY_SEPARATE_JOBS=on`.

**Options that lost.** To ask the launcher for the count takes a client of PMI and one of PMIx. `PBS_NP` and `LSB_DJOB_NUMPROC` count the allocation, and so would refuse a batch script.

**Two more ways, in `ferry run`.** Both were found by reading. Inside a step of Slurm with one daemon on each machine, a task of `prterun` or Flux took the daemon's variables for its own, and so itself for
its machine's only launcher. And with `--meet-in`, in an allocation of one machine, every copy under `mpirun` was machine 0 of 1. Both are refused.

**Tests.** `WrongLauncher.MpiexecWithAPortForPmi`, `OthersByTheirVariables` and `FerryRunUnderAnotherLauncherInsideSlurm`. `TheirSingleTasksAndBatchScriptsRun` guards what must still run.

**Attack,** by somebody who wrote none of it. It found no launch that splits and exits with 0. `mpiexec -pmi-port` was refused with two copies, and with two programs joined by `:`. With one copy on each of two hosts the first ran alone and
the second was refused, so `mpiexec` gave 1. That first copy can still write its files, and its status counts under a launcher that reports only the first's. One copy of `ferry run --nodes 2` ran, and so did a `ferry run` that names its machine, under the variables of Flux and PBS.
A true single task with `PBS_TASKNUM=3` is refused, as said above. No launcher but MPICH's was there to run.
