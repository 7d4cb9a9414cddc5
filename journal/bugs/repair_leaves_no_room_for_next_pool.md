# Partly open: repairs can leave no room for the next pool or restore

**How it showed.** A recorded history on tight memory. A node crashed between two pools, and the new mirrors filled the others to the last page.
`ferry_tasks_begin` then gave `FERRY_ERR_NO_MEMORY`. Another test found that such a job cannot restore a segment that it has just saved and freed.

**Cause.** A mirror is built wherever it fits, and every later allocation needs room in both copies. So a job with *less* room, whose shards stay
unprotected, can go on where this one cannot.

**Fix.** For pools with outputs: once a rank has failed, their hidden segment may overdraw `FERRY_MEMORY`, and the next release pays that back. No mirror goes.
Restores, entry points and pools without outputs stay open, as does a machine that is itself full. The third way below was built, and rejected.

| Way | Verdict |
|---|---|
| Repairs leave some slack | Small, but a mirror that fits is then not built, which breaks another promise. It does not help the restore |
| Keep a pool's room from one pool to the next | It helps neither the first pool nor the restore |
| After the loss of a node, an allocation that fits the primary but not the mirror gives up that mirror, and fences say `UNPROTECTED` | It mends both, but takes a whole copy away from data that was fenced with `FERRY_OK` |
| Reserve room for one repair at each allocation | It refuses jobs that run today: three nodes could be only two thirds full |
| A pool's room may lie outside `FERRY_MEMORY`, as the agent's tables do | Chosen. It does not help the restore |

**The attempt.** A mirror counted as a stopgap if its shard's home or buddy was lost. A rank that was refused had one stopgap on its shard's nodes given up, by an event, and asked again.
The node then declined all copies for five leases. Both scripts passed. What we learnt:

- The simulator's `LastCopies` forbids it, at `--pools` seed 290: no write may be confirmed without a living node that had a whole copy. With that mirror excused, 8,000 seeds passed. We kept the rule, and dropped the change.
- At first any allocation could take a mirror's room. Three tests failed, since a program that probes for room strips itself of mirrors. It then had to stay within what its ranks had held before.
- The room may be held by another shard's mirror, and on the primary's node. So it is not enough that the mirror which refuses gives up.
- A pause between tries that was longer than the five leases let the mirror come back each time.

**The overdraft at first changed nothing,** since `Allocation::admit` refused the segment in the rank before any agent was asked.

**Test.** `stories.repair_leaves_no_room_for_next_pool` and `open.full_nodes_cannot_restore_what_they_freed`.

**Cost.** Up to 512 KiB for each rank beyond the limit.

**Attack.** An independent test ran 60 pools in each of eight tight jobs of three to five nodes, through one crash or two. Every pool began, and every total was right.
By reading, there is no overdraft on a node without ranks, or where a drain has taken the room and no rank has failed.
