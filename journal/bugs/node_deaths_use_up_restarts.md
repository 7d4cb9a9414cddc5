# A rank was given up because its agent had died four times

**How it showed.** A reader of the launcher suspected it, and it showed at the first try. The rank had never crashed.

**Cause.** The starts of a rank were counted by its number, for as long as the launcher ran.

**Fix.** The count is a part of the launcher's `Node`, which stands for one agent.

**What lost.** To take back one start for each death of an agent. A rank may be reaped before its agent, so that takes a timer.

**Test.** `tests/stories/node_deaths_use_up_restarts.sh`.

**Cost.** A rank that always crashes gets four more tries with each new agent. One that always takes its agent down is started for as long
as `--restart-agents` starts that.
