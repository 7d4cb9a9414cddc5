# Every rank was killed, and every launcher exited with 0

**How it showed.** With `--survive` on three machines, all ranks were killed after `ferry_finalize`, while they wrote their results.

**Cause.** `Outcome` took any rank of another machine for a survivor once it had finalised, so each launcher counted on the others.

**Fix.** A launcher's [last word](failed_rank_exit_0_elsewhere.md) says whether it has a survivor, and only those count. A launcher whose
nodes die before the job has started waits for that start, so it does not count on machines that have yet to fail in the same way.

**Test.** `AfterTheJob.NoMachineSucceedsIfEveryRankIsKilled` and `OneSurvivorIsEnoughForEveryMachine`. `Folder.NoMachineSucceedsIfNoAgentStarts`
has the second case, which depends on a race.

**Cost.** As for the last word.

**What stays.** A launcher whose nodes all die in mid-job still leaves at once, so that the machine can rejoin. It gives 0 if other ranks are
alive then. If they die too, the last launcher gives 1.

**Attack.** A reviewer who did not write it let the last nodes die in mid-job while another machine's crash was still unnoticed. A launcher
[gave 0](last_nodes_die_exit_0.md), which has been mended.
