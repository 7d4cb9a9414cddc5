# Machines that were frozen together vouched for each other

**Found by** the author of [the vouchers for sealed gets](expelled_frozen_rank_reads_sealed_bytes.md).

**How it showed.** Two machines of six were frozen with their clocks until they were expelled. The others unsealed a segment, put 42 and fenced. The two woke, and reached each other before the job. Their ranks got 0 with `FERRY_OK`.
Those ranks had been reported as failed by then.

**Cause.** A sealed get took the word of any other machine, and that may know no more than this one.

**Fix.** A node takes only the word of the event log, or of a *fellow*: a node of another machine that has the other copy of some shard, in the views of both. The last holders of a shard are not expelled, so one of the two knows (`core/lane/vouchers.h`).
A get that another machine has answered no longer counts. A rank still fetches over its own socket, and has its agent ask a fellow beside each such get.

**Test.** `stories.frozen_machines_vouch_for_each_other`. One rank reads its own node's memory there, and one the other sleeper's, over its own socket. So it also fails if nobody is asked beside such a get. In `stories.frozen_machines_answer_is_no_voucher` the get goes through the agent. The simulator passed 20,000 seeds with doubted clocks.

**Cost.** All was measured on a busy machine, and only jobs of several machines pay.

| | Before | After |
|---|--:|--:|
| One rank waits for each sealed get, on 4 machines, thousands a second (median of 14 runs) | 19 | 16 |
| Halcyon on 4 nodes of 2 ranks with `FERRY_TRUST_CLOCK=off`, by turns, thousands of operations a second | 104, 75, 109 | 65, 75, 96 |
| Runs of 14 in which a get took over a second, after one machine of four was cut off | 3 | 2 |

A node that can reach neither a fellow nor the log now ends no sealed get, where any other machine would have done. In a ring a node has two fellows, but with two zones it may have just one.
When that one was cut off, and etcd had to elect a leader, a get took 3.1 s, against 2.5 s before. Such a wait now holds up all of that node's sealed gets, whoever has the bytes.

**What failed.** A first try sent all sealed gets through the agent. With one machine of four cut off, they waited for 2.3 s in 3 runs of 8, and in none of 8 without it, so it was not kept.
The longer series above shows that gets on a rank's own socket [wait for etcd's election](sealed_get_waits_for_election.md) too.

**What remains.** [A node without a fellow](frozen_drained_machines_vouch_for_each_other.md) still took anybody's word, so a wider rule has replaced the fellows.

**Attack.** An independent test read sealed memory on four machines through drains, a crash, cuts with and without zones, and a stopped etcd, and with 3,000 open gets in each of three threads. No get failed or was wrong. The longest waits were about as before, but for a node whose only fellow was cut off: 0.24 s against 0.05 s. A machine that was frozen 4 s before its fellow still got old bytes, with no drain (3 of 3).
