# How a new process takes a vacant rank

This page is about the protocol: who is in the job, and from when. What a newcomer is told, and who starts it, are other decisions.

## The problem

A job could only shrink. After four of five machines had been replaced with `--rejoin`, a step took 2.5 s in place of 0.6, and when the last
first-day machine left, the job ended with healthy copies of everything. A spot machine lives for 1 to 5 hours.

Letting a process at the memory is easy. The hard part is collectives. A failure may be counted from any round, since nobody need know the program
to be absent from it. A newcomer can take part only from a round whose place in the program it knows. And it must be counted in the round that ends
the pool in which it works, or the others would take its task for an orphan. But the others may be an hour away from any collective, or a microsecond.

## The options

Only the last was built. The others lost on paper, so they have no figures.

| Option | What speaks against it |
|---|---|
| An event in the log, from which the rank counts, as one ends it | Nodes that have not read it can finish any number of rounds. The newcomer lands in a barrier in the middle of a step |
| Admit only inside a collective | Simple, but a replacement then idles for the rest of an iteration, which may outlast its machine |
| Count it at once, let it check afterwards that the round is still open, and withdraw if not | Two events, and a state "perhaps in" that every round must wait out |
| A guest that collectives do not count, with knocks and a latch in mirrored memory | It needs no store. But it is a second membership beside the view's, with its own failures, and must work when only guests are left. Each meeting of a pool gets further rounds |
| **A member admits, and holds its own arrival back** | A round waits for the store while an admission is under way |

## The door

A round of the whole job with `Combine::door` leaves a door open until the next. A node that has **never arrived** in that next round knows that nobody
has decided it, since every tree needs this node. It appends `admit`, which names the round, and arrives only when the roster has changed. The event is void in
any other roster. So either the event is void, or the round is decided with the newcomers. There is one event, no withdrawal, and no new message.
A job without newcomers pays nothing.

- **Trees depend on the round.** The door's own round may still be open on a slow node, or be decided afresh, and must not wait for a newcomer.
  No node is two rounds behind, so the view keeps two failures for each rank, and no history.
- **Ranks see a newcomer only when its first round has finished.** All of a node's ranks are inside that round then. So `has_failed(rank, failures)`, on which
  allocation, saves, folds and pools choose "the first survivor", keeps its meaning, and none of them had to change. Groups follow the same rule.
- **Admissions do not count as failures.** A shard refuses requests of nodes that know of fewer failures, and a dormant one withholds gets after each.
  So trees have a count of their own, the roster.
- **Two nodes mind the door,** the tree's first and last. With the root alone, a root that is cut off keeps every newcomer out until its expulsion, 30 s later.
  With all nodes, each arrival costs 255 void events.
- **News is counted in failures,** where it was counted in survivors. A death and an arrival between two rounds leave that number unchanged. Each rank
  brings the count that it knows of, which for a newcomer is that of its admission, and the root warns if the least of them lacks a death.

A process that waits and has not been admitted can die without anybody hearing of it. One that has been admitted fails like any other rank.
A node that never came (`pass_over`) is one that failed before the first ranks were admitted, so no rule is needed to keep it out of the news.

## What hung on the first agent

`NodeInfo::original` stood for five things. It keeps one: this agent began with whole, empty copies.

| Question | Rule for any agent |
|---|---|
| May its ranks still read their cache after it has failed? | If it had ranks, until a lease has passed or that very agent is reported gone |
| May a takeover skip the lease? | If the agent that failed last is gone, and no shard was still orphaned from an earlier one |
| Is its unmirrored memory there? | From its first rank to its end. Each such agent is a new epoch of those shards, and a stream to an older one gives up |
| Is it done? | When no admitted rank is left. An admission undoes that, and voids a `node_done` that is on its way |

## Wrong guesses

- **That a later agent could write.** Filters are kept by node, and an agent without ranks never wrote. A new one's write number 1 would be dropped as a repeat, or be
  confirmed without having been applied. Clearing filters would need an entry in every replication log. Instead the top 20 bits of a number count the node's agents.
  That also makes every late write of the old agent a repeat. The serials of collectives had the same trap.
- **That a rank's place is free once its failure is reported.** That waits only for its writes. A get of the dead would land in the newcomer's buffer and finish its op.
- **That the lanes' eviction frees all its locks.** A paused rank can lock a gate whose copy has gone. That was mended when the gate was next used, by looking for ranks that
  had exited, and a seat that is taken again does not look so. All gates are now unlocked when the seat is cleared.
- **That the door could ride in every round's tally.** Sixteen more bytes would have pushed a barrier out of the 120 that fit in an op. It is a round's value instead.

## Checks

`model/returns.pml` has three nodes, a vacant start, and two failures at any moment, of newcomers too: 5.2 million states, and no error or deadlock. It fails without each
of four safeguards. Its trees are flat, and it has neither data nor groups.

`ferry-sim --returns` runs the shipped code under all of the simulator's faults. A third of its jobs start without some nodes, half lose every node in turn,
and a quarter of the new processes are aimed at while they join. To the model a newcomer is another writer, which knows from its first read that its forerunners are dead.
Of 30,000 seeds none failed. They had 148,000 newcomers, and 9,900 jobs finished without any of their first agents.

| Planted bug | Seeds of 1,200 that show it, with the root alone at the door |
|---|--:|
| `arrive_while_admitting` | 152 |
| `admit_in_any_roster` | 31 |
| `count_newcomer_at_once` | 85 |
| `number_writes_afresh` | 540 |
| `reuse_seat_under_gets` | 0. A story in `returns_test.cpp` does |

The first campaign failed in 19 seeds of 2,000, all through a fault of the rig, which went on stalling newcomers after the healing.

## What grows

The view, the filters and the collectives keep a fixed amount for each rank or node. Every agent kept the whole log for gossip, and keeps the last 8 events a shard now.

**The log itself grows,** in its store and in the launchers, and a new agent replays all of it. These figures are for 256 nodes of 16 ranks, from a made-up log
in which each replacement has its takeovers, repairs and moves home. They time the view alone, on a busy machine.

| Nodes replaced | Events | MB | Replay, ms |
|--:|--:|--:|--:|
| 100, about an hour of a spot fleet | 25,000 | 3.8 | 5 |
| 360 | 89,000 | 13.5 | 17 |
| 3,600 | 886,000 | 135 | 169 |

A snapshot of the view would end that. It was not built: every store, and the launchers' comparison of histories, goes by positions from the log's start.
