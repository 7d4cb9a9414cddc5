# Two rejoins at once gave a machine two launchers

**How it showed.** [The page of an earlier fix](rejoin_splits_machine.md) left it open. Both launchers found the machine's nodes dead, both announced themselves, and each
could come to run some of its agents. The roster knows one launcher for each machine, and so does whoever [asks what it knows](../recall.md).

**Cause.** To look at the view and then to announce are two steps.

**Fix.** A rejoiner claims the machine with an event. It is void unless all the machine's nodes have failed, and no other claim has come first. Each claim begins a term.
An incarnation begins with its launcher's term, and a join or an announcement of an earlier term is void. A launcher that has been replaced starts no more agents, and
stays only while the others need its part in the log. Standing by has gone.

**What failed on paper.** A claim alone, with the loser ending its agents. The loser may be paused while its agent joins, and comes to hold a last copy.

**Test.** `launcher.Folder.TwoRejoinsAtOnceGiveAMachineOneLauncher`. `AMachine.HasOneLauncherWhateverOrderTwoRejoinsLandIn` in the simulator tries all 5,040 orders of the events.

**Cost.** A machine that was replaced and wakes up is no spare for its replacement. Run it again with `--rejoin` if that one dies.
