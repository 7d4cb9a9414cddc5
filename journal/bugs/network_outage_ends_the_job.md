# An outage of the network ended the job

**How it showed.** The switch between three machines was down for 40 s. Every agent ended itself.

**Cause.** A node that heard nobody for `FERRY_EXPEL` took its own expulsion for granted.

**Fix.** Only the log expels. When the links come back one by one, each node gives way to the others for `FERRY_EXPEL`. Without a
launcher, agents wait ten times `FERRY_EXPEL` for a node 0 that has not exited.

Launchers too gave up after twice `FERRY_EXPEL` without the log. They now do so only if the keepers' machines say that those processes
have ended, and otherwise wait ten times `FERRY_EXPEL`. `lifetimes.blackout` shows that.

**Test.** The simulator's `WholeMachines.ABlackoutCostsOnlyTime`, `SoDoesOneThatLeavesAMachineWithTheStore` and
`AJobThatIsResumedOneByOneLosesNoData`; and `lifetimes.Unlaunched.TheOthersWaitLongerForAFirstAgentThatIsOnlyPaused`.

**Cost.** The ranks of an expelled node that cannot reach the log get time-outs, and not `FERRY_ERR_EXPELLED`, until it does or
its launcher gives up.

**Attack.** A reviewer who did not write it ran the case again, and cut real machines from the log by dropping packets, by ICMP
errors and by taking the link down, and stopped two of three keepers for 36 s with `FERRY_EXPEL` of 1.5 s. All those were
outlasted. Two things are still open: an outage beyond ten times `FERRY_EXPEL`, and a firewall that answers with resets for over
twice `FERRY_EXPEL`.
