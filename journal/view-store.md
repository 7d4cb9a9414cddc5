# The view store: a log of events, not a document

## The problem

Everybody must agree on who is alive and who holds which shard, and of two nodes that want the same shard exactly one
must win. Changes come in bursts: every node joins at the start, and a crash makes up to 16 mirrors and 16 primaries
propose at the same moment. The first design said "compare-and-swap in the view store".

## The options

1. **One document, replaced by compare-and-swap.** Simple, but changes that have nothing to do with each other conflict,
   so n writers at once take on the order of n² tries, and every try carries the whole document.
2. **A key for each shard and node, changed in transactions.** No false conflicts. But the failure of a node changes many
   shards at once, and the rules would be written twice, as etcd comparisons and as code for the embedded store. Not built.
3. **An append-only log of events that state their own precondition.** An append never fails. Everybody folds the log
   with the same function, `View::apply`, which ignores an event whose precondition no longer holds. The store knows no
   rules, and the simulator runs the real ones.

Measured with a throw-away program on the shipped etcd client: three members of etcd 3.4.23 on loopback with two cores
each, on a shared 32-core machine, three runs. Each writer makes one change of under 100 bytes, all at the same moment. The
document's time ends with the last successful swap, without back-off and with nobody watching, but it includes opening
the connections. The log's ends when every writer has *seen* every change.

| Writers | Document: transactions | Document: ms | Log: ms | Log, 16 changes each: ms |
|---|---|---|---|---|
| 16 | 72 to 95 | 52 to 59 | 10 to 11 | 16 to 21 |
| 64 | 855 to 903 | 288 to 296 | 62 to 67 | 79 to 99 |
| 256 | 10,988 to 11,850 | 3,363 to 3,694 | 653 to 796 | 907 to 1,183 |

We chose the log. It is about five times as fast here, and 16 times the changes cost it at most twice the time, because a
machine's events travel in batches. Its time still grows tenfold for four times the writers, since each of n batches goes
to n watchers. That is why etcd has one client for each machine and not one for each agent: the launcher serves its
agents from its own copy. That server takes 207 to 268 ms to connect 1,000 clients and show each the others' joins.

The price is that the log only grows, by 88 bytes an event, and that a restarted agent reads all of it.

## What etcd needed

- **A hung member looks like a quiet job.** A watch says nothing in either case. So every append also touches one key,
  `head`, and each machine reads it at least once a second. A read that times out, or a watch that stays behind what a
  read has shown, moves both to the next member. The same read answers `confirm`.
- **A request that timed out may still land,** even after its successor. Each batch therefore has its own key, and is
  created only if that key is absent.
- **Compaction** removes history but not keys. Since no event's key is ever overwritten, listing them gives the same
  order as the watch did.
- **Who cleans up?** Counting the machines that have left fails when one is destroyed. Instead all keys hang on one lease,
  which whoever sees the end revokes. A slower machine's watch still gets the events before the deletion.
- **Leftovers.** Deleting whatever an earlier job of the same name left would end that job if it was only cut off. So each
  run has a prefix of its own, and old ones expire. `store/meeting.h` says how machines tell which is the new one.
