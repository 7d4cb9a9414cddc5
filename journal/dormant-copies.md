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

**What remains.** If each copy is ahead of the other, they may have applied two writes in different orders, and one is given up, with
`FERRY_ERR_UNPROTECTED`. That takes two pauses with a broken-off repair, and at each a write that nobody sends again, or an open access.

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
by which a primary goes on alone now carries the size of its copy. Of the stories that the second row leaves, we read three. In each, displaced copies held each other's
places, with no room to pass. Undoing that would mean giving up a whole mirror for a while, and we do not.
