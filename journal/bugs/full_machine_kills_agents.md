# A machine that stayed out of memory had its agents killed before smaller processes

**How it showed.** By the figures that the kernel chooses its victim by. Two nodes hold some memory, and their ranks are killed,
[as the kernel would begin](kernel_kills_agent_first.md). Each agent then still counts as 70 MiB, and an unrelated process as 2. So if something else
goes on filling their machines, the agents are next. If both go before a repair has ended, fenced data is lost. No machine was really filled.

**Cause.** The segments of a dead rank stay, by design, so its end frees none of them. The agent has them mapped, and has the `oom_score_adj` of any process.

**Fix.** The agent [drops its page tables](../memory-account.md#the-agent-as-a-victim) when its last rank has gone, and while half of the slack is.
It then counts as 6 MiB, however large its segments are.

It also takes 999 from its own `oom_score_adj`, which the kernel allows down to 0, and further with `CAP_SYS_RESOURCE`. So does the launcher, once it has started the ranks:
it would otherwise be the next victim, and take every node of the machine with it. Neither goes to -1000, so a full control group always has somebody to kill.

**What no fix can reach.** A kernel that stays out of memory kills until it has some, and spares only a process whose `oom_score_adj` is -1000. Lowering that takes
`CAP_SYS_RESOURCE`. Without that the agent still goes before smaller processes, and with its whole control group if that is killed as one. A program that takes the last half of the slack
between two looks can also meet the agent while it is large. Each is a crash of that node, and only two at once lose data.

**Test.** `AnAgent.WhoseRanksWereKilledMakesItselfSmall` and `InAControlGroup.ThatIsFullAnAgentMakesItselfSmall`, in `limits`. They show the size, and not the kill.
`AnAgent.AndItsLauncherLowerTheirScoresWhereTheyMay` starts a job at 1000 and finds 1. No test has had the privilege.

**Cost.** A fault for each page that the agent serves next.
