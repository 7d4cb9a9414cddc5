# A firewall's reset ended an agent that others needed

**How it showed.** This is K15. Without a launcher, an agent whose ranks had gone exited when a firewall answered its probes with
resets. It took its copies along, or the log.

**Cause.** A reset was taken for proof that the other process had ended.

**Fix.** Each agent keeps an idle connection to node 0's (`agent/tethers.h`). No packet passes on it, so only the end of a process
closes it. A reset counts only once it is closed. So agents still end within 5 s of their job.

**Test.** `lifetimes.forged_resets`.

**Cost.** Without a launcher, one more connection for each node, on a new channel.

**Attack.** A reviewer who did not write it read the tethers and ran the test on two cores, and found no fault. Launchers have no
tethers, and forged resets from the keepers' ports do end them after twice `FERRY_EXPEL`, with their copies. That is still open.
