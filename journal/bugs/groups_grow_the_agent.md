# Open: groups grow the agent

**How it showed.** K38's rest. Groups of ranks allocate and free, each group once. The agent keeps something for every group, until the next
collective of the whole job, and nothing bounds or counts that.

**Cause.** Collectives keeps each distinct group's last outcome and arrivals.

**Fix.** None yet. The script says what is known.

**Test.** [`open.groups_grow_the_agent`](../../tests/open/groups_grow_the_agent.sh), which is expected to fail.
