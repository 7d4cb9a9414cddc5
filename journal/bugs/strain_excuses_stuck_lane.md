# Strain kept a node with a stuck lane in its job for ever

**How it showed.** Two of about 20,000 seeds with slow links [hung](../eviction-review.md). Each had two nodes, of which one had a stuck lane, and a link that was slow for a while.

**Cause.** Strain at any time in a silence excuses all of it, since a connection can stay stuck for long afterwards. The other node then only asks in the log, and the stuck one answers there.

**Fix.** A ping says whether its sender is well, has blocked connections, or has found itself unfit. Strain excuses no node that is unfit.

Nor does such a node get a lease. It answers no pings so that it loses its shards, but its own pings were still granted one, for most of a lease. That put off each takeover by as long.
We found that through a story which only just met its limit, and had been given a sixteenth of a lease more.

**Our wrong guess.** Two fixed stories passed without the fix. Both had a get waiting for the stuck lane, so the other node found the path blocked and answered no more pings, and nobody was strained. The lane must be idle.

**Tests.** `Half.StrainDoesNotExcuseAStuckLane` and `Half.ItsShardsMoveALeaseAfterItHasFoundTheLaneStuck`. Each fails under all 20 seeds without its line.
