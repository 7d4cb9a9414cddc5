# Open: groups grow the agent

**How it showed.** K38's rest. Groups of ranks allocate and free, each group once. The agent keeps something for every group, until the next
collective of the whole job, and nothing bounds or counts that.

**Cause.** Collectives keeps each distinct group's last outcome and arrivals.

**Fix.** None yet, and none was tried. A node cannot simply forget an idle group: another may still need the last outcome from it, and all
must agree on the number of the next round, from which the ids of segments are made. A smaller record would only grow more slowly, and
refusing new groups takes a round that leaves a record too. What is left to try is a last round, after the group's last segment is freed,
that tells its nodes to begin their count anew. Any collective of the whole job gives the memory back.

**Test.** [`open.groups_grow_the_agent`](../../tests/open/groups_grow_the_agent.sh), which is expected to fail.
