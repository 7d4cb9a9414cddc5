# A kernel without memory would kill the agent first

**How it showed.** By the kernel's own figure, `oom_score`, which was higher for an agent than for any of its ranks. The ranks of a program grow
alike on all machines. So where they filled them, both holders of some memory would be killed.

**Cause.** The kernel picks the largest process, and the agent has mapped all of its node's segments and mirrors.

**Fix.** While it is in a job of several ranks, a rank adds 1000 to its `oom_score_adj`, which any process may do. Ranks then go before any
agent, and the end of a rank loses nothing that was fenced. That does not help where a batch system kills a whole control group.

**Test.** `AnAgent.IsNotTheFirstToBeKilledForWantOfMemory` compares the scores. No machine was really filled.

**Cost.** Ranks, and processes that they start, also go before unrelated processes on their machine.

**Attack.** A reviewer who did not write it only read it. A rank starts its agent before it raises its own score, and lowers that again when it leaves.
It changes nothing for a job that begins at 1000, as in a container that has asked for no memory.
If the machine is still full once its ranks are gone, [the agents are next](full_machine_kills_agents.md).
