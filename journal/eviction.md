# A holder for which writes wait loses that shard

**The problem.** Among many machines one is always slow, and not the same one. [Deals](dealing.md), [laggards](laggards.md) and [speed tests](slow-machines.md) each guessed at it,
needed four leases or more for a verdict, and then moved memory in ways that wait for the slow link. On the rig a quarter of a link that moved every 5 s left [0.15 of the rate](where-time-goes.md), and a tenth left 0.05.

One rule replaces the three. [The manual](../docs/observing.md#slow-nodes) has its thresholds.

## What it does

`bench/slow-links`, on four cores of a host with a load of 35 to 110. **Each figure is one run,** over the same build's run on even links, and all were verified. None of this has run on real machines.

| Case | `fb17c317` | Eviction alone | And parking | And shards for sums | Goal |
|---|--:|--:|--:|--:|--:|
| A quarter of a link that wanders | 0.15 | 0.26 | 0.30 | 0.44; 0.41, with 5 failovers and a stall of 13 s | 0.6 |
| One of 16 has a tenth of a link | 0.05 | | | 0.49; 0.57 once its mirrors left at once | 0.85 |
| One of 16 is starved by 94% | 0.69 | | | 0.71, with 36 failovers | 0.85 |
| A tenth of a link, without a pool | 0.06 | 0.66 | | | |
| A fill beside a tenth of a link | | 0.10 | | | |
| Even links of 8 machines, operations/s | | 7,400 | 7,310 | 7,260 | |

No shard moved on even links, in four runs of 8 machines and two of 16. The first three figures of `fb17c317` are [of another day](where-time-goes.md). The rule changed a little between the columns.

**The goals are not met by these three alone.** Beside a tenth of a link the other links were nearly full again after 4.5 s. But the slow machine's own ranks still worked, and the job then waited for them, for up to 33 s.

## The choices

| Question | Chosen | What lost, and why |
|---|---|---|
| What is timed? | A marker behind the writes to each partner, once in a quarter lease, and the pings | A write's age includes its mirror, so a node with one slow mirror looks as slow as that. A log's lag [misses the queue in the senders' sockets](laggards.md). |
| Who judges? | The node itself, by the median over other machines | A primary sees one path, and cannot tell which end is at fault. Only the slow node knows which of its shards others read. |
| How old is too old? | A debt, which grows the faster the longer the waits | A fixed age never comes outside a pool: ranks wait, so the queue stops growing. With a tenth of a link it stood at 300 to 900 ms, and with small writes it would be far less. |
| How does a shard leave? | By a failover | A swap and a release each need round trips behind the very backlog. A lease that is handed back would be a new transition. |
| The lease | The mirror stops granting it when the verdict is a lease away | To begin at the verdict added 0.5 s or more to each takeover. |
| A hot shard | A node that carries more than others, and as much as they ever did, is spared | Doubling the patience alone still lets it move several times on even links. That remains, for a shard that costs processor time and few bytes. |
| The new host | The better of two that are drawn: fewer repairs, then fewer copies | The emptier of the two, and a shard's home before all. A mended machine then got 21 repairs at once, which took 3 s. |
| A host's bound | Half its share | With a quarter, three hosts cannot empty the fourth machine. The view enforces it, since primaries choose at once. |
| A fill | Nothing moves | Evicting the slow machine's mirrors left the fill at 27.6 s, which is what its own 64 MiB need. |
| Has it mended? | Its copies start to come back, and are given up if that makes it late | A test of the link, which [stopped the job and fed other tests](laggards.md). |

**No transition is new.** `model/failover.pml` already lets any node be suspected at any time, so Spin needs no new model. The simulator's `SIM_SLOW_LINKS` slows links beside all other faults, and has holders ask to be relieved
without cause: 1,500 seeds made 3,678 evictions. A takeover is never void for any reason but its epoch, since a repeat of it might land after the lease is granted again. So one that names a host over its bound takes effect without a mirror.
If no host is left, the slow node's copy becomes dormant, and rejoins by its tail.

## Our wrong guesses

- **Half a lease is enough patience.** When all links slowed at once, a node knew its own wait before its partners', and the simulator evicted a healthy one. What a pong says is up to half a lease old, so the least is three quarters.
- **Waits are of the present.** After a cut of 5/8 of a lease they were reported for long enough to evict. For a lease after any gap in its hearing, a node's debt now grows at the least rate.
- **What a node sends shows its speed.** Bytes count when they are queued. Each burst of a slow node's own ranks made it look hot, which put off its last eviction by 3 s. Two readings in a row must now agree.
- **A mirror knows which of its shards are written.** With a tenth of a link the writes stood in their senders' queues, and its 16 mirrors took 15 s to leave. It now asks for all, and their primaries know.
- **Lost packets show as waits.** With a tenth lost, one path at a time stood still, and the median seldom rose. The link was named after 11.6 s or never. Remembering each pair's spikes for two leases named it in two runs of five.
  A longer memory would let two timeouts evict a healthy node. We took that out: the run that evicted made 4,700 operations/s, the two beside it 4,540 and 4,860, and even links 6,880.
- **A busy job can wait in proportion to the copies.** A node that had mended was then not back after 16 s, probably since their room is far more than their bytes. It is a fixed time.
- **A smoothed rate tells a hot node.** It took longer to rise than the debt did.
- **Idle links are a cheap moment.** They are idle during a pool's last tasks too, and the copies then went home during its fold.

## What remains

Lossy links, large shards and stale writes [have been seen to since](uneven-machines.md).

- A link between a quarter and the whole of the usual speed loses shards only once its queue is four times the usual. Deals acted earlier, and gained [1.2 to 1.3 times](dealing.md) on such links. That case was not measured again.
- A hot shard stays on a link that has been slow from the start, if no other has shown more.
- If four of eight machines are slow in turn, the others reach their bound before the first has been calm for long enough to host. One run without shards for sums then had a stall of 16 s, whose cause was not found.
