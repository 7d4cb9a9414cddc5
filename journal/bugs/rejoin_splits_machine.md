# A rejoin gave a machine two launchers, and one ended the last copies

**How it showed.** [An earlier fix](restarted_agent_deposes_replacement.md) caused two bugs. The tester who attacked that fix found the first.
One of a machine's two nodes crashed, and `--rejoin` brought it back while the first launcher still ran the other. Then the other machine
crashed. The new launcher found that "no other machine answers" and ended its agent. If the first node was paused meanwhile, fenced memory
was lost.

A tester of the operator's tools found the second: a `--rejoin` for a healthy machine spoke for it. A job that had succeeded ended with
"no rank survived", `ferry status` showed the idle agent, and the log left a healthy etcd. The tester who attacked the fix reported this bug
too, and saw `ferry drain` hang.

**Cause.** That fix let a `--rejoin` stand by for an agent that answers. But the roster, the farewells, the meeting and the contacts for
observers all know one launcher for each machine, and a launcher without ranks assumes that its machine has none.

**Fix.** The case is gone. A launcher with `--rejoin` first catches up with the log and calls its machine's agents. If one answers, it exits
with 1. Only when none is live does it announce itself, publish its contact, remove earlier tickets and start agents
(`Supervisor::take_place`). Two launchers of one machine can still meet, when a replaced one wakes up or two rejoin at once. But that
machine then has no ranks, so neither can be wrong about those.

**Test.** `Machines.OneThatStillHasANodeDoesNotRejoin`, `AfterTheJob.ARejoinDoesNotSpeakForAMachineThatIsStillThere`, and
`Folder.ARejoinIsVoidForAnAgentThatAnswers`, which now expects the refusal.

**Cost.** `--rejoin` cannot bring back one node of a machine that still has others; `--restart-agents` does. Its agents start one round trip
to the log later, and only when all the earlier ones are known to be gone.

**Attack.** A tester who did not write it reran the three scripts, changed to expect the refusal, and none showed its bug. Under load,
`--rejoin` was run for healthy machines, one of them the keeper of the log; straight after SIGKILL to the launcher; after a loss of power;
twice at once; and with SIGTERM while it waited. No fenced word was lost, no rejoin was refused wrongly, and a refused one left the pid file
alone. One trace stays: a refused rejoin for the keeper has written to the log in the folder, so deleting the job's files afterwards ends
the job, as it does once any other machine has written there.

The three tests above fail without the fix, and passed three times on two cores. Of the others that changed,
`Machines.OneThatRejoinsLetsTheOthersPutBackWhatEtcdHasLost` still fails without its own fix, and the one of `FolderMeeting` only gained a
check. `Folder.ALauncherThatStandsByDoesNotOutliveTheJob` is less strict: it no longer has a launcher whose agent waits to join, which two
rejoins at once can still produce. In four real jobs such a launcher did exit when the other machines died. That case now has a test of its
own, `Folder.ALauncherWhoseAgentWaitsToJoinDoesNotOutliveTheJob`, which fails if such a launcher does not look for the others.
Another tester confirmed that, with a change that the less strict test lets pass. Both passed six times on two cores.
