# A review of the further shards

Somebody who had not written [the shards for sums and ledgers](shards-for-sums.md) read them against the promises on order, flushes, losses,
seals, mutexes and signals, and ran them under faults. No data was lost or wrong. The faults that were found all come from code that still
took a rank to have one mirrored shard. A rank's shards part company whenever one finds room for a mirror and another does not, and with each eviction.

## Mended

| What showed | Cause | Fix | Test |
|---|---|---|---|
| On full nodes, after a crash, `ferry status` named no machine whose loss would take memory, and said that there was room now. Two ranks had one copy | Nodes reported their copies by rank. The mirror of a few sums passed for one of everything. `ferry drain` judges room by the same figures | They report by shard | `stories/status_counts_copies_of_another_shard` |
| Under a `ulimit`, the first allocation of exact sums never returned | Two nodes held all shards, and segments had filled the heap. The new shards found no room for their gates, of 200 KiB each. `Holding::lacks_gate` waits for room, and all who could free some waited in the allocation | A job with such a heap opens no further shards | `stories/cramped_nodes_hang_in_first_exact_sum` |
| `ferry_flush` gave `FERRY_ERR_LOST` for ever, though all that the caller had written was there | The target's shard for sums was lost by itself | That counts only if the caller has written there, and a segment still lies there | `OnlySumsAreLost` |

**The gates.** To set more of the heap aside would refuse jobs that have fitted. To vote on whether the gates were found leaves shards that never answer,
and a mutex's takeover asks every shard. So such jobs do without, and after a loss their sums wait for the whole repair.
That also keeps their logs within the old bound. `lacks_gate` is now reached only by a node that has no rank to vote and a tighter limit than the
others. It still has no test.

**The flush.** To ask whether the target's parts are empty would be simpler to state. But sizes may be read only by a thread that names the segment,
and another may be freeing it. So a rank that has never written to the lost shard now gets `FERRY_OK`, which is all that `ferry.h` says of it.

## Open: writes that alternate

One rank adds to an exact and a default segment of three other nodes in turn, on one busy host. Microseconds for a pair:

| Bytes | `a449618c` | Now | Both exact, now |
|--:|--:|--:|--:|
| 64 | 1.5 | 58 | 0.3 |
| 2,048 | 5.7 | 51 | 2.3 |
| 65,536 | 70 | 111 | 13 |

Across a network a pair takes at least a round trip. With a fence after each pair there is no clear difference, and a task's sums do not wait.
`tests/open/alternating_writes_wait_for_each_other.sh` shows it. These were weighed on paper:

| Option | Why not |
|---|---|
| Go apart only beside much default memory | It depends on the order of allocations, and the large programs stay slow |
| Sums need no order | A sum is also a signal, and a count of what has been added |
| The lane holds the write, and the call returns | Many targets would overlap, but one would not. Gets, timeouts and dead ranks each get a new case |
| A write names the one in the other shard that it follows, and both holders check that | It cures it while the shards share their holders. It changes the wire and both logs, and needs a model first |
| Only a pool's beginning moves a segment apart | It cures it for all that is no output, and serves default sums too. This is the one to build |

**An attempt.** A write did not wait if both shards had the same holders, since they then share a lane. That is one line in `PieceWriter::wait_for_other_shards`.
A pair of 64 bytes took 1.9 to 2.4 µs, for 107 to 112 without it, in three runs each on two crowded cores. So the wait is all of the loss, and the fourth option could win it back.

It was dropped, since by the code it loses the order in a crash. Each shard has its own log, and the mirror may have the later write without the earlier. If the writer dies with the primary, a flag then stays without its data for good.
`FurtherShards.AFlagFollowsDataOfTheOtherKind` passed ten times with it, and crashes nothing. Whoever builds the fourth option first needs a test that does.

## Looked at, and left

- **A newcomer's first write and its predecessor's last.** Each shard shuts the old process out by itself. So one that has been served in a general shard
  could be followed by a late write in the shard for sums. That needs other holders, who like the reader have heard neither of the node's failure nor of
  its return. We could not set that scene. It was [mended later](bugs/late_sum_follows_newcomer.md).
- **A rank comes back though its shard for sums is lost.** Unlike [a lost general one](bugs/rank_with_lost_memory_comes_back.md), that spoils nothing
  new: later segments go into the general shards, and it hosts no pool. The view cannot tell whether the shard held anything.
- **Memory.** With `FERRY_MEMORY=64MiB` and 8 ranks a node, the largest exact segment is the same as in the release. A pool with outputs of both kinds takes a page more for each rank.
- **Sealed gets while the log is silent.** Each such get is firmly sealed or held for a voucher, also if the last other machine leaves meanwhile. We found no way round that.

## The checks

The independent check had exact sums and pools of both kinds, but no order between the kinds, and its jobs with newcomers had no shard for sums at all.
Now two of four mailboxes have the letter in one kind and the signal in the other. The newcomers' mail, and every second pool of theirs, has relaxed sums.
With 2 to 3 ms of delay it found nothing in 146 faults: 64 drawn ones, 56 among arrivals (32 of them with those sums) and 26 on uneven machines.

The simulator's pools excused `FERRY_ERR_LOST` by the loss of any shard. Now a shard for sums counts only if an output can lie there, and a ledger's only if it was not known
to be lost before the pool.
