# What may cost a dormant copy

On full nodes a paused node's copy stays on record while the other holder serves alone ([last-copies](last-copies.md)). The rule is that
a copy that was whole is never forgotten while it may be the last. It had exceptions, after each of which one crash could lose fenced
data. Now the copy goes only for a write that is to be confirmed without it, or in the case under "What remains".

## A get

**Problem.** A get gave the copy up if a rank had failed, or if the primary had a write that was not acknowledged. The two copies
might then give different answers, and a failover must not take back what was seen.

| Option | Why not, or why |
|---|---|
| Answer, and let the old copy serve later only if it turns out to agree | Nothing waits. But if it does not agree, a get has cost the copy after all. |
| Hold back only gets of the bytes in the tail, and only after failures that can have left a write behind | Fewer gets wait. It needs more conditions, and the primary cannot know what the paused node has. Not built. |
| **The get waits** | It removes a line. A repair already makes gets wait for the same reason. |

The price is time. Such a get waits until the node is back or expelled, or somebody writes, and it can time out. `LastCopies` no longer
excuses a get.

A repeated write also gave the copy up, though only its confirmation had been lost. It is now confirmed if both copies must have it.

## A return with a write under way

**Problem.** If either copy had a tail, or the paused node had a write access open, the rejoin failed and the old copy was overwritten in place. We had
argued that such a write is about to be sent again. That is false if its origin has failed.

One copy has a prefix of the other's log. So the primary now sends its tail, and the old copy applies what it lacks. If that copy is the one
that is ahead, the two first change places (`turn`), which saves a second protocol for the other direction. The new primary has answered no
get, so its mirror may take the shard back if it falls silent. `model/dormant.pml` has 439 states with this.

In 10,000 simulator seeds 2,401 rejoins ended well, 88 of them after a turn, and none gave up a copy. Our first version refused any repeated
allocation in a tail, which gave up 15 copies in 12,000 seeds. It now compares the results.

That version still gave a copy up in two cases. [A separate review](reviews.md#dormant-copies-and-rejoining) showed that it had every
confirmed write in both, and kept it with what was there already:

- **An allocation in the tail that fits only one node** is refused and undone, as with any mirror. The rejoin waits one round trip for that.
- **After a merge,** the merged copy has a prefix of the primary's log, so the primary's tail works as ever. What the merge brought beyond that
  goes into the merged copy's own tail. If it may have brought stores of an access, that copy leads, and gets all its bytes from the other,
  as after a death in an access. That holds the shard up for one round trip for each 256 KiB. Sending blocks ahead of the rejoin
  would be quicker, but is one more way to copy, for a case that takes two pauses on full nodes.

[A second review](reviews.md#dormant-copies-afresh) found two more:

- **A tail does not show that a copy is ahead.** Its acknowledgement may only have been lost, which is usual at a pause under load. So the
  primary first sends its filter as it was before its own tail, and the other strikes what that covers. Allocations stay, since the lost
  answer may have been a refusal. So does a write that is in both tails, since the two may have it in different places.
  Our first version awaited the filter's acknowledgement. A scenario with a one-way cut objected, so a rejoin without a tail still needs no answer.
- **The node that wakes writes at once,** and that was quicker than its answer to a ping. Its write now waits up to a lease for the rejoin.
  Without a limit, a node whose writes come through while it passes for silent would wait until it is expelled.

## What remains

**This is gone.** `0bf904ae` removed the mechanism, and `TwoCopiesNeverEachHaveAWriteOfTheirOwn` tests that. An independent test of `9c759a98` then
tried to lose a copy by pauses alone, and could not, in 48 jobs with 768 pauses. What follows is how it stood before.

If each copy is ahead of the other, one is given up, with `FERRY_ERR_UNPROTECTED`. That takes two pauses with a broken-off repair, and at each
a write that nobody sends again, or an open access. Either copy could still serve by itself, so this does break the rule. But no way to keep it is small:

| Option | Why not |
|---|---|
| Both stay on record as they are | Say that each has a different `compare_swap` on one word. Once one copy has answered for that word, the other could serve only by taking that answer back, or by showing a failed rank's write after its absence was seen. So it counts only while nothing is answered, and with both nodes up nothing would end that wait. Giving it up at the first get leaves the same time without a mirror, only later. |
| Each applies the other's tail | That is two orders. The two `compare_swap`s would each win once, and sums of floats would round differently. One order needs an undo, and neither copy has the old bytes under a put. It would do for tails that touch different bytes, but adds a protocol and leaves the case. |
| It stays on record while it is overwritten in place | Halfway it has a sum in some blocks and not in others, and no filter describes that. If it then served, the repeat of that sum would count twice or not at all, against promise 2. |
| It collects the differing blocks, the filter and the tallies, and takes them in one step | This would hold. But a fill or an access can make all blocks differ, and the case arises only where there is no room for a second copy. With room, a new copy is made beside the old one already. Not built. |

## Unequal parts

**Problem.** No shard could move while another had no mirror. But after two overlapping pauses a small mirror may sit in a large one's place,
and its move back is the very thing that would free that room. The large shard stayed unprotected for good.

A throwaway test ran jobs of 3 to 6 nearly full nodes, with parts of 1 to 3 pages, four faults and random puts. These are the shards left
without a mirror in 1,000 stories:

| A move waits | Pauses | And a crash with a restart | And a crash and a drain | The same, with equal parts |
|---|--:|--:|--:|--:|
| While any shard has no mirror | 26 | 39 | 1,278 | 657 |
| Never | 5 | 8 | 1,291 | 675 |
| **While such a shard would fit on the node that is invited** | 5 | 9 | 1,278 | 657 |

We expected that the rule could simply go, and no test objected. But a drain then takes room that would have protected a shard. So the event
by which a primary goes on alone now carries the size of its copy. A shard that then grows asks by that old size, and the refusal puts the new one
on record. An event for each allocation would do too, but would begin an epoch each time, also in a job with no other node. Of the stories that the second row leaves, we read three. In each, displaced copies held each other's
places, with no room to pass. Undoing that would mean giving up a whole mirror for a while, and we do not.
