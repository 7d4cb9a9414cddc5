# Open: a machine that stays out of memory can have its agents killed

**How it showed.** By the figures that the kernel chooses its victim by. Two nodes hold some memory, and their ranks are killed,
[as the kernel would begin](kernel_kills_agent_first.md). Each agent then still counts as 70 MiB, and an unrelated process as 2. So if something else
goes on filling their machines, the agents are next. If both go before a repair has ended, fenced data is lost. No machine was really filled.

**Cause.** The segments of a dead rank stay, by design, so its end frees none of them. The agent has them mapped, and has the `oom_score_adj` of any process.

**Fix.** None was tried. Only a process with `CAP_SYS_RESOURCE` may lower its score, and jobs seldom have that. Whoever has it can start the job
with an `oom_score_adj` of -999: ranks add 1000 to theirs, and agents keep it.

**Test.** [`open.full_machine_kills_agents`](../../tests/open/full_machine_kills_agents.sh), which is expected to fail. It shows the choice, and not the kill.
