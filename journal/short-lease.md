# A lease of one second

When a machine falls silent, writes to its shards wait for a lease. Once repairs no longer stop a shard, that is nearly the
whole stall. The lease was 2 s because [full links looked like silence](busy-links.md). Overdue pings have since been
repeated as datagrams, so we tried 1 s under the loads that used to cause failovers.

Uniform Halcyon for 20 s on four network namespaces, each behind a link that drops what overflows its queue, with packets of
up to 60,000 bytes (`bench/slow-links`). Four such jobs ran at once on four cores. The last row is two jobs on four cores,
over loopback, for 12 s. One run each; all verified.

| Nodes on each machine, link, queue | Failovers at 2 s | At 1 s | Longest stall at 2 s | At 1 s |
|---|--:|--:|--:|--:|
| 4, 400 Mbit/s, 200 packets | 0 | 0 | 0.32 s | 0.40 s |
| 4, 400 Mbit/s, 30 packets | 0 | 0 | 0.49 s | 0.60 s |
| 8, 200 Mbit/s, 200 packets | 0 | 0 | 1.4 s | 2.3 s |
| 8, 200 Mbit/s, 30 packets | 0 | 0 | 1.9 s | 2.5 s |
| 16 nodes of 8 ranks, 64 ranks to a core | 0 | 0 | 0.23 s | 0.26 s |

So the default is 1 s. Pings still start on the connection: a repeat follows after 3/8 of a lease, which leaves ten more
tries before a node counts as silent. Sending all of them as datagrams was not needed, and not built.

**Namespaces were too kind.** On 16 real machines with four nodes each, 1 s caused no failover either. With 16 nodes each, two
runs had 438 and 419 failovers, stalls of 13 to 14 s and a quarter of the rate, where 2 s had none. So the default stays at 2 s in
a job on several machines with more than four nodes on one. Nothing between 4 and 16 was measured on real links.

**What it costs.**

- The longest stall was longer in all five pairs. We did not find out why. A connection is given up after 1.5 leases without
  an acknowledgement, which may be the reason on the fullest links.
- A path that stands still counts as cut after 7 leases, which is now 7 s ([half-failures](half-failures.md)).
- A link that is far slower than the job can pass for silent. One of twelve, capped at 80 Mbit/s with a queue of 16 packets,
  caused 2 failovers in one run of four. One of sixteen, with 2.4 s of queue and on overloaded cores, caused 85 and 155.
- Twice as many pings and questions to the view store, and a store that is silent for 0.9 s turns the cache off meanwhile.
