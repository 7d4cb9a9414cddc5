# Failover: where it departs from the design, and why

The design's two decisions stand: shards move quickly under leases, and ranks are declared failed slowly. Four mechanisms
were replaced, each by something smaller. None of the rejected ones was built; they were argued away, and the simulator
and the Spin model check what remains.

**A shard served nothing during its repair,** [at first](background-repair.md). The design interleaves the repair's images with ordinary writes, yet makes
every flush wait until the repair ends. Halcyon fences every 16 tasks, so interleaving would buy a few milliseconds of
progress. Standing still makes the repair a plain copy of memory that cannot change, and removes the question of who
grants the lease meanwhile. The cost is that gets wait too, and that a node's return stalls each of its shards twice: once
to copy it home, and once to copy it back to the buddy.

**Cut-offs are not logged.** A collective may report a rank only when nothing more of it can appear. Logging that in
every shard takes a message from and to every node. Instead each request says how many failures its origin has seen, and
a lane that has seen fewer asks for it again. So whoever knows of a failure is only ever served by lanes that ignore the
failed node. A rank that dies alone is reported only after its agent has delivered what it wrote.

**Seals are not logged.** Every surviving rank agrees on a seal, and refuses writes itself.

**A collective's outcome is not recorded in the store.** That would put etcd on the path of every barrier. Only survivors
must agree, and for that it is enough that messages count only between nodes that have seen the same failures, and that
whoever has finished a round answers those who ask. The first version took an outcome from any node with the same count;
the simulator showed that it must come from a neighbour in the current tree.

**The cache's lease comes from the store.** A node that was expelled while paused may have missed an unsealing. We tried
on paper to get this lease from partners' pongs: two nodes that are cut off together then keep each other's leases alive
for ever. So a node trusts its cache for one lease after the store last confirmed it as a member, and collectives wait one
lease after an expulsion. While the store is down, the cache misses and nothing else happens.

**A crash need not cost a lease.** When a launcher has reaped a node's agent and all its ranks, nobody is left to use the
lease, and it says so. Mirrors then take over at once.

**A previous holder does not take a shard back on old silence.** During a repair the previous holder is the successor, in case
the new primary stops too. If the two had only lost touch with each other, each found the other silent at once, and they
took the shard back and forth as fast as the log allowed. A repair that took longer than one append never ended. Now a
previous holder that has not heard the primary since the repair began leaves the judgement to the new mirror, which
declines if it hears nothing either. A wait that doubles with each takeover would have needed no such message, but on
paper a repair of 10 s would then not have ended before the expulsion.

**Load alone causes no failover.** At `21d718c`, with default settings, we ran this once:

    ferry run --nodes 16 --ranks-per-node 16 --survive -- halcyon --seconds 600 --mib-per-rank 16

It ended with `failovers=0` and `verified=yes`, and its longest stall was 205 ms. The simulator, the fuzzers and other work
shared the 32 cores, which were idle for 1.3% of the time; the load average was 82 on the whole, and 107 at most. The job
itself got about 8 cores, so its 106,038 operations a second say nothing about speed. Links that lose packets
were [another matter](busy-links.md).

## Why a repair took longer after a silence than after a crash

With 512 MiB a rank the repair took 3.6 s after a node was stopped, and 1.4 s after it was killed. The protocol does the
same in both. A profile put 59% of the lanes' time in the kernel's clearing of new pages: on a virtual machine, the first
touch of a page must be served by the host. A killed node frees pages that the host has provided already, and a stopped one
does not. To check that, we had another process free 12 GiB just before the takeover (8×4, 256 MiB a rank, a Xeon, in turn):

| | Repair, s | Longest stall, s |
|---|---|---|
| Stopped | 3.7, 2.9 | 5.5, 4.6 |
| Stopped, with pages just freed | 1.5, 1.1 | 3.4, 2.6 |

Holding spare memory for repairs would cure that at the price of the memory. Serving during a repair would hide it. That
was [built later](background-repair.md).
