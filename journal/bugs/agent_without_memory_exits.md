# A paused mirror used up the memory of its primary (K38)

**How it showed.** Known, and then shown: under `ulimit -d`, eight nodes wrote to one whose mirror was paused, and that one's
agent exited. It did so too when anything else had taken its last addresses under `ulimit -v`.

**Cause.** The bounds on logs, replies and repairs were fixed, however little the agent had. A connection and a stopped primary's
tail each copy the log. Some memory is counted by no bound at all, and any `malloc` that failed was fatal.

**Fix.** Those bounds now follow from the limits, with room for both copies (`LaneLimits::within`). For the rest the agent holds a
quarter of its working memory back (`agent/slack.h`). A `malloc` that fails gets some of that, and until it is back the lanes hold
requests back. With none left, the thread waits for memory, which other nodes see as a pause. The agent still ends if that lasts a
minute. A machine or control group that runs out of memory is not covered: there `malloc` does not fail, and the kernel kills.

**Test.** `limits.AgentsOutlive.APausedMirrorUnderALimitOnData` and `TheLastOfTheirAddresses`.

**Cost.** Under those two limits windows are smaller: with 2 GiB and four ranks a node, a shard's quota is 5.5 MiB and not 32.
Speed was not measured. Without a limit nothing changes.

**Attack.** A reviewer who did not write it failed one `malloc` in 30 to 300 of every agent at random, and took all further
addresses from every agent, during a crash and during a pause. The sums were right. But [many ranks under `ulimit
-d`](many_ranks_exhaust_agent.md) still stopped healthy agents, and [the launcher](launcher_dies_of_a_limit.md) died of one
failed `malloc`. Both are now fixed.
