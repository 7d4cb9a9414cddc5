# A repair of other memory failed a pool

**Found by** an independent test of [the one deadline](../one-deadline.md), which had brought it. With `FERRY_TIMEOUT=4s` and a link of 5 Mbit/s,
one crash failed a pool in three runs of three. The release finished it with the right sums.

**Cause.** A task's get of healthy memory timed out on the link that the repair filled. Only a repair of the target itself was known as a reason, so the target counted as silent.

**Fix.** A task's call goes on while any memory is at risk and no node is silent. `FERRY_GIVE_UP` runs meanwhile, as in the release.

**Cost.** During a repair, a task hears of a stopped rank's lock only once the repair is over.

**Test.** `tests/stories/task_outlasts_link_filled_by_repair.sh`. It drops large packets, since a full link delays a get only by chance.
