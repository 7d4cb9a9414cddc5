# A replaced machine that came back deposed its replacement

**How it showed.** A tester of the operator's tools found it. Under `--restart-agents`, two machines were cut off in turn, and the agent of
each died meanwhile. Both were replaced with `--rejoin`, and all memory had two copies again. When the cut healed, the empty agents that the
old launchers had started deposed both replacements, and fenced memory was lost.

**Cause.** A join failed whichever agent the node had, and an agent proposed its join until it took effect. The launcher
[looked for another's agent](two_launchers_depose_each_other.md) only before it started its own, in a view that could be old. A `--rejoin`
that came late or twice did the same harm.

**Fix.** No agent deposes another. It proposes its join only while the node has no live agent (`Conductor::on_confirmed`), and that join
is void if another comes first. So the end of the earlier agent must be in the log. Its own launcher reports that, and does so again if
the join of a dead agent lands late. If that launcher has died too, the one with `--rejoin` calls the agent (launcher/predecessor.h), and
reports its end if it refuses or stays silent. If it answers, the order [is refused](rejoin_splits_machine.md). As with `ferry drain --gone`, one that is
silent just then is taken for dead on the operator's word.

**Test.** `Folder.ARestartedAgentThatComesLateWaitsWhileItsReplacementLives` and `Folder.ARejoinIsVoidForAnAgentThatAnswers`.
`Folder.ARejoinReplacesASilentAgentBeforeItIsExpelled` guards what must still work. `Folder.ALauncherThatStandsByDoesNotOutliveTheJob` let
a `--rejoin` depose a healthy agent to set its scene, and now kills that agent. The simulator's launchers report an earlier agent as real
ones do.

**Cost.** A `--rejoin` for a machine that is silent, and not yet expelled, takes 3 s and a lease longer. A launcher that stands by may keep an
idle agent.

**Attack.** A tester who did not write it reran the script, and let both holders of some memory lose power and rejoin, on their old ports
and at new addresses. In ten jobs, one machine's agents and launchers were killed at random during cuts and outages of etcd. Its node always
came back, and nothing was lost. But three things went wrong. A launcher that stood by for one node of its machine ended the other, with last
copies, once no other machine answered; the fix had caused that. A `--rejoin` that had been frozen deposed a paused agent that had joined
after it. And a launcher that stood by spoke for its machine, in `ferry status` and in the exit status. The first two tests fail without the
fix, the third if silence is never reported, and all hold on two cores. The changed test is as strict as before: it still fails if a launcher
with `--restart-agents` does not look for the others.
