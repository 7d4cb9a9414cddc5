# Open: a drain waits for a paused launcher

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** Machine 0's launcher is paused. `ferry drain` of node 3, whose mirror is on node 0, fails after 30 s, and says that the node still holds copies.

**Cause.** An agent reads the log only through its launcher, so node 0 does not learn of its part in the move.

**Attempt.** [The order now reaches the log](drain_order_goes_to_paused_launcher.md). A drain of node 2 then ended during the pause, but node 3 kept one shard until the launcher was
continued. The rest needs a second way from an agent to the log, or a placement that passes over nodes that lag. Neither was tried.

**Test.** `tests/open/drain_waits_for_paused_launcher.sh`.
