# Idle connections to the log's port ended a job

**How it showed.** Without a launcher and under `ulimit -n 1024`, 1,100 idle connections took all descriptors of node 0's agent. It took itself
for half-failed, and the job was lost.

**Cause.** The log's server kept 1,024 callers that had proved nothing, whatever the limit was.

**Fix.** It keeps an eighth of the limit, by the same rule that gives the agent's own port a quarter.

**Test.** `EmbeddedServer.LeavesMostDescriptorsToItsProcess`.

**Cost.** Under a low limit, more agents that join at once may have to dial again.

**What stays.** `secure_limits` does not count those shares. A job that needs over five eighths of its limit can still be starved by strangers.

**Attack.** A reviewer who did not write it ran the reproducer and read the fix, and found nothing beyond what stays. Hundreds of agents
that join at once under a low limit were not tried.
