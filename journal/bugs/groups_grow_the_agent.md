# Groups grew the agent

**How it showed.** K38's rest. Groups of ranks allocated and freed, each group once. The agent kept something for every group, until the next
collective of the whole job, and nothing bounded that.

**Cause.** A node could not simply forget an idle group. Another might still need the last outcome from it, and all had to agree on the number
of the next round, from which the ids of segments are made.

**Fix.** A node remembers 128 groups in an era. If it has more, it says so in a new group's first round, and so every member node learns from
the outcome that this series is to be closed. The agents then run two empty rounds by themselves, and forget the group. Its next call begins
a new series. One empty round would not do: a node that had finished round 1 could not tell a message of the next series from a late one of this.
Such a round is named by a stamp that rises on every node, and not by its number. Messages of groups that have been overtaken are dropped.

The list of groups that have reported a failure had no bound either, not even in an era. It now holds 4,096. A group that has dropped out of
it reports the same failure once more.

Refusing new groups at a bound was rejected, since it would also refuse to free or save the segments of old ones.

**Test.** `AGroup.IsForgottenWithoutACollectiveOfTheWholeJob` and `AGroup.WorksAsEverOnNodesThatRememberNoMore`, in `faults`. `sim.closed_groups`
runs the simulator's faults on nodes that remember few groups or none.

**Cost.** The protocol has changed. Beyond 128 groups between two collectives of the whole job, each round of a further group takes three passes
through its tree. Not measured.

**Attack.** A reviewer who did not write it followed old, repeated and lost messages through changes of the tree, and found none that misleads.
Dropping those that were overtaken is safe, since flow control does not reorder a conductor's messages. Jobs of ten nodes allocated, sealed, read and freed
in hundreds of groups, while ranks and nodes were killed and paused. All members had the same ids and warnings, and no id came twice.
The simulator's check believed any outcome that said that its series closes. It now allows that only where nodes remember fewer groups than usual.

A second reviewer showed that overtaken messages must be dropped. Otherwise an arrival that is left on a connection that was reset counts for the
next series. `Regression.LateArrivalOfAClosedSeriesIsNotTakenForOneOfTheNext` then fails under all its 20 seeds.
