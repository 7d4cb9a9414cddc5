# Stuck last holders lost their memory

**How it showed.** A lane was stuck on each of the two nodes that held a rank's memory, as under a debugger, for over eleven times
`FERRY_EXPEL`. Nothing crashed, but both were expelled, and the fenced data was lost.

**Cause.** A node whose lane was stuck expelled itself in the end, even with a last copy. It also counted on the other copy as long
as that was in the view, even if its node was silent.

**Fix.** A sick node expels itself only if each of its shards has a copy on a node that answers it (`Expulsions::has_last_copies`).

**Test.** `Expelling.BothHoldersOutlastTheirStuckLanes`, and `Half.ALoneNodeWithAStuckLaneKeepsItsMemory`, which replaces a test that
demanded that the node give up. `Expelling.AStuckHolderStaysWhileTheOtherIsDeadAndUnreported` passes without the fix too.

Seeds 1033 and 1517 of `sim.pools` then failed. They demanded that a job of one node come to an end with a lane stuck for good, which it
can do only by throwing its memory away. For that one fault the simulator now demands that the agent stay and name the lane, and that
every rank finish with right sums once the lane runs. Seeds, faults and limits are the same.

**Cost.** Availability. A job whose last holder stays stuck, even a job of one node, waits until the lane runs or the agent is killed.
`ferry status` names the lane.

**Attack.** A reviewer who did not write it checked the replaced test, which did demand the loss. It wrote the simulator's new demand,
and made [the agent say what it waits for](endless_waits_gave_no_advice.md).

A second reviewer checked that new demand. In both seeds the only node has a lane stuck for good, so the old one could be met only by losing
all memory. With an agent that was made to give itself up, both seeds fail the new one. Every other fault is judged as before.
