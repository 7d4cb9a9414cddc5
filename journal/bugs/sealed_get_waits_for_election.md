# A sealed get waited for etcd's election

**How it showed.** The independent check found it, in seed 80108. One of three machines was paused, and it led the job's etcd.
Gets of its sealed memory took 2.2 to 2.5 s, where they take 0.15 s if another machine leads. No value was wrong.

**Cause.** A lane asked the other copy only while the event log's word that its own node is in the job was under a lease old. That word lapses in an
election. The get then went down the shard's stream, and waited for the failover, which waited for the election.

It also lapsed while a machine [waited after an outage of etcd](etcd_comes_back_old.md). The check excused that for a time, until
[asking the other launchers](../recall.md) replaced the wait.

**Fix.** The word had become needless without anybody noticing. On several machines it was never enough, since a machine can be frozen with its clock, and then
finds the word fresh. So each sealed get there waits for a voucher, or is under a firm seal. Both arguments hold whatever the clock says, and so also
if it says that the word has lapsed. `SealedGets::may_trust_any_copy` now does without the word for those gets, for as long as the node has been in touch within `FERRY_EXPEL`.

One hole had to be closed. When the last other machine left the view, the gets that awaited a voucher were let go, on the strength of the log's word. That word is now looked at.

| Option | Why not |
|---|---|
| Shorten etcd's election | Slow links and starved members would then unseat leaders. |
| Let ranks read their cache and mirror without the word too | They fall back on the lane, which now answers. It would spare some bytes for two seconds. Under a firm seal the cache [does so after all](firm_get_misses_cache.md). |

With `FERRY_TRUST_CLOCK=on` and an ordinary seal, nothing but the log vouches for a node, so those gets still wait.

**Tests.** The story `sealed_get_waits_for_election` stops all members for good, so no failover can hide a wait. `GetInAnElection` bounds the wait in the simulator,
and has a node that missed an unsealing ask its own mirror.
