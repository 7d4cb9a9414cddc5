# Histories beside evictions, and a reading of the last changes

Saves, drains, zones and newcomers had met evictions only in the simulator. Somebody who wrote none of that code ran them on the real system, and read
the changes of the same day. [The results](independent-check.md#beside-evictions) have the counts. No job gave a wrong value or lost what it should have kept.

## Found

**A drain hands its shards to a slow mirror.** A machine was warned just after another, on 5 Mbit/s, had been found slow. After 53 s it still had two shards to give up,
and `ferry status` said "rank 0: moved from node 0 to node 4", the slow one. `View::fitness_to_lead` ranks a node that is vacating below one that is shunned, so that a drain always ends,
and a third copy comes from the primary. So the copy crosses the slow link, and so does every call on that shard. `Evictions::holds` ignores the slow node's request on a node that is leaving.
Both copies stay whole, so it costs time, but that may be more than a warning gives. `open.drain_copies_through_slow_link` shows it: over 30 s, where the control with all its setup takes 10.
Its first version raced with the shard's own departure, and missed twice under load; now nobody writes to that shard, so it stays. Replacing the slow copy first, from the quick holder, might mend it. That was not tried.

**A large cache [left a forked child without its buffers](bugs/large_cache_leaves_child_no_buffers.md).** That is mended.

**The check's own jobs meet the late error of an unheard rank.** They set `FERRY_GIVE_UP` beside `FERRY_TIMEOUT`, so their ranks wait. Faults aimed at any pool of `--watched-pools`
marked no rank in two jobs, since the load rests in three of four. Aimed at a watched pool of an ordinary job they did: two blackouts cost no rank and no memory,
but they and a cut broke `deadline`.

## Wrong guesses

The first versions of the new faults demanded that the job finish rounds while the link was still slow. Four jobs broke `progress` so, and in each the calls were being answered.
After a death every rank of `long` reads all that the dead had written, one get at a time: 10 to 29 s on quick links, and over 50 s on the slow one. In `arrivals` a slow
machine's own ranks must send their bytes, whatever has been evicted. The faults now mend the link first, and then demand the usual progress.

In all three jobs of `arrivals` whose logs were read, the log left the job's etcd for the folder when a machine died while a member was slow. That is safe, but for good.

## Read, and found sound

| Change | What was looked for |
|---|---|
| A write's error stays until it is told | A status that is forgotten untold: an inexact sum behind a worse error, a claim's fence, a refused unlock |
| A second rank delivers parked sums | Ranks that disagree on who is next, and its death midway. All choose from the same round, and an empty survey begins again with the first survivor. **No run made the first rank lack heap** |
| An eviction's repair needs no member's word | A crash that passes for an eviction. A request lapses after half a lease, and an earlier failover's wait is kept |
| A search for a slot is left to later calls | A key that turns ready between the fold's staging and its commit, which would put an empty twin home. The swap is a write, so the opening fence of `ferry_tasks_end` waits for it |
| The cache grows into spare memory | Each claim on memory that takes the cache for used. Only the fork did. **No run had a repair beside a large cache** |
| No lease for an unfit node; sealed gets of a swamped lane; the cache under a firm seal; the counter's host; room for parking | Only the differences were read. The records do not say which rank had a pool's counter |

## After the last changes

Another tester ran the check on `d2393e67`, mostly with 2 to 3 ms of delay: 13 jobs, 73 faults and 5.1 million calls, and no wrong value. One job broke `progress`, since
[a blackout aimed at a watched pool ended it](bugs/pool_ends_well_with_wrong_shared_value.md#ending-the-rank-only-once-it-is-lost). A cut aimed there now passes.

Beside a slow link on machine 0, a pool's counter went to rank 1 in three jobs of four. That machine was then killed once and lost its power once, and every sum was right.
The five faults beside evictions note whether an eviction came, but do not demand it.
