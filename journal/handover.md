# Moves that never stop for the store

## The problem

A move that nothing forces should never cost service. But a primary stopped, and then asked the view store for the move. Having each
holder [answer a call](last-copies.md#moves-without-the-store) first only made the gap small.

`tests/sim/moves_test.cpp` measures it. It cuts every set of the primary, the mirror, the third copy's node and the bystanders off the
store, at each of the first three events of a swap and of a replacement, under six seeds. On the old code, some rank waited for over a
lease in **202 of those 540 stories**. Origins were part of it: one that lacked the store could not find the new primary.

## The options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Let any agent read and append through another | It helps while somebody has the store. If the store itself stops, the primary has still stopped. |
| Stop, and serve again if the event is late | The event may land all the same, and then says that copies are equal which no longer are. |
| Let the holders change roles by themselves, and tell the store later | A failure can land first. The view would then choose a successor from the wrong pair. Origins need the news too. |
| **Serve until the event is seen, and pass the log from agent to agent** | Until some node has seen it, all are in the old epoch, which works. Once one has, all can learn it without the store. |

The event now comes first, and the stop second. So the event cannot say that the copies are equal, but only that both have every
durable write. The holders make them equal by themselves. [Recovery](../docs/internals/recovery.md#moving-a-shard-on-purpose) has the steps.
The calls and their answers are gone, and so is the choice of the best two of three: the old primary always stays, so that no third
node's lease or log matters afterwards. Going home is therefore two moves.

Four things followed, each with a scenario that fails without it:

- **A third copy counts before it is proposed.** Writes wait for it, and gets need its lease, since it may be the successor already.
- **In a swap, either holder may be serving.** The view's primary must therefore wait out a lease before it goes on without its
  "mirror". The event `handed_over` ends that, and nothing waits for it but the next move.
- **A third copy that is waited for must not give up.** It used to decline if an allocation did not fit, which takes the store.
  Now it refuses the allocation as a mirror does. The other two keep the segment until its rank drops it
  ([why](reviews.md#moves-that-never-stop-for-the-store)).
- **Agents pass on the log only as far as its last move,** or the last invitation that ended without one. So they stay quiet in all other cases, and a node without the store is
  still found and expelled as before. The price is a copy of the log in each agent.

`model/handover.pml` has the safety rules, in 471,753 states, and fails without each of nine safeguards. Three of them belong to
[the release of the old mirror](bugs/move_lands_just_after_death.md), which came later.

## The result

No rank waits for a lease in any of the 540 stories. An accumulate, a fence and a get by every rank, begun as the store is cut, take
0.03 leases in the median story, 0.16 at the 90th percentile and 0.45 at worst. Those jobs have six nodes. In a large one the news
[took eight leases](reviews.md#moves-a-third-time) to go round with the pings, so a node that has no store now passes it on at once.
The change adds more lines than it removes. We had hoped for the opposite.

## What remains, and why

**If the third copy's node fails after the proposal, while the primary lacks the store, writes wait for the store.** The primary cannot
tell a store that has recorded the move from one that has not. In the first case the view names that node as the only successor. A write
confirmed without it would be lost if the node were only paused, and the primary then crashed. So it must wait in both cases. Keeping
the old mirror on record for longer only shifts this to the event that lets it go. It is the same wait as for a mirror that fails just
after a move, or at any other time. If others have the store, and it records that node's failure, they pass that on and the wait ends.

**If that node has crashed unreported while the proposal hung, the move still lands,** and the shard needs a repair. Nobody can take a
proposal back. But [the old mirror keeps its copy](bugs/move_lands_just_after_death.md) until the new one has answered.

While a proposal hangs, the primary's own ranks go through the lane, and so are slower. An open write access would hold up the handover
for as long as its rank liked.

## What we got wrong

A shard whose primary shares a machine with its home must swap first, or both copies would be on that machine. The first rule for
that ranked such a primary just above a drained node. Seed 34 of the simulator found a drained mirror with no replacement, and a shard that
never went home. Now the invitation of the home decides the ranking, and outlasts the swap.
