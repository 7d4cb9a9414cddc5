# One cut between two machines lost fenced data

**How it showed.** Two machines of four nodes were cut from each other, and both still reached etcd. Fenced words were lost.

**Cause.** Each side took shards over, chose mirrors on its own machine, and so released the other side's copies. Then the sides
expelled each other's nodes in turn.

**Fix.** While the other holder is in the job and on another machine, no mirror is chosen on the primary's own. An expulsion is
void if another machine has expelled a neighbour of its author meanwhile, and the side that sees this gives way. A node that
misses one node of a machine watches all of them, so that they go together.

**Test.** The simulator's `WholeMachines.ACutBetweenTwoCostsTheRanksOfOne`, `ASilentHolderIsNotExchangedForANeighbour` and
`OneThatIsCutOffTakesNobodyWithIt`, and `ferry-sim --machines`. On the old code 63 of its first 600 seeds fail, 34 of them with
lost data.

**Cost.** With two machines, memory has no new mirror until the silent one is back or expelled. An expulsion carries a count in
`epoch`.

**Attack.** A reviewer who did not write it ran the case again, and about 50,000 seeds of the simulator with what its campaign
lacked: several ranks on a node, a smaller last machine, full nodes, overlapping faults of nodes and machines, cuts in one
direction, and a crash among them. Only [one loss](survivor_expelled_before_crash_is_noticed.md) showed, which took a crash as
well.
