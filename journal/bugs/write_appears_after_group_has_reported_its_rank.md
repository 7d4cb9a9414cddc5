# A write appeared after a group had reported its rank

**Who found it.** A reviewer of the mutex's takeover, by reading. An independent test of groups showed it.

**How it showed.** A node crashed while its put lay in the socket of a stalled node. A group without that node reported the rank. A rank outside the group then
read the old value, and later the new one.

**Cause.** A group's round waits only until its members' nodes have cut the failed node off.

**Fix.** If a round finds that a member's node has failed, each member asks every shard something before it returns, as a takeover does. A shard that answers
has heard of the failure. And `ferry_rank_failed` no longer names outsiders after a group's collective, since nothing has been waited for there.
`ferry_rank_dead` and `FERRY_ERR_DEAD_RANK` are not such reports: they say nothing of other shards. [The news of failures](../news-of-failures.md) has the
rule, and the options that lost.

**Test.** `tests/stories/write_appears_after_group_has_reported_its_rank.sh`.

**Cost.** Once for each such failure, each member makes two requests for each rank of the job, in turn. If another node is paused just then, the group waits
until it is back or expelled.
