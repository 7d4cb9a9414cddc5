# Open: two launchers depose each other

**How it showed.** A machine is frozen until it is expelled, and another takes its place with --rejoin. The first is thawed. With
--restart-agents, each launcher then starts its agent again whenever the other's has deposed it, for as long as the job runs, and each time
the memory is copied anew.

**Cause.** Supervisor::restart_agents (launcher/starting.cpp) does not ask whether another launcher has taken the node.

**Fix.** None yet. The script says what is known.

**Test.** [`open.two_launchers_depose_each_other`](../../tests/open/two_launchers_depose_each_other.sh), which is expected to fail.
