# Two launchers depose each other

**How it showed.** A machine is frozen until it is expelled, and another takes its place with --rejoin. The first is thawed. With
--restart-agents, each launcher then starts its agent again whenever the other's has deposed it, for as long as the job runs, and each time
the memory is copied anew.

**Cause.** Supervisor::restart_agents (launcher/starting.cpp) does not ask whether another launcher has taken the node.

**Fix.** A launcher starts no agent for a node while the log shows a live one that it did not start. It says so once, and stands by in case
that one dies.

**Test.** `Folder.OfTwoLaunchersForOneMachineTheOneWithoutAnAgentStandsBy`.

**Cost.** The launcher that stands by stays until the job ends.

**Attack.** A reviewer who did not write it killed the rest of the job while one launcher stood by. That one
[never ended](launcher_stands_by_for_ever.md), which is fixed.
