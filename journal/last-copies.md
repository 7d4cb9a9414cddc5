# Copies that may be the last

A separate review of `d9f0e9b` found two ways in which one crash lost fenced data, a move that stopped service, and a writer that
never got its turn. It suspected two more faults, and both were real. Each has a scenario in `tests/sim/holders_test.cpp`, which
failed under all 20 of its seeds before the change. Times are from one 32-core machine that was busy with other work.

## A pause and a crash in a full job

**Problem.** When no node had room for a new mirror, the view forgot the paused holder as the primary went on alone. If the primary
then crashed, the shard was lost beside a whole and current copy.

| Option | Why not, or why |
|---|---|
| Go on alone only when a request comes | One get would forget the copy. And the rules for [the last two nodes](failover.md) depend on who goes alone first. |
| Keep the old holder as the successor | It could take over from a primary that is only silent. That one has no mirror to give it a lease, and would answer from old memory. |
| **Keep it on record, but let it take over only from a primary that has failed** | No rule about silence or expelling changes. The primary's lease is the store's word that it is in the job, which sealed gets use already. |

The price is that the first write waits for an event, that gets need the store until then, and that local ranks go through the lane.

That alone left a window. A full node that returns overwrites its old copy in place, so the shard has one whole copy meanwhile.
But two copies of one log are equal if neither has an unacknowledged write. So the old one now becomes the mirror with nothing
copied. If either has such a write the window remains. That write is about to be sent again, which would end the copy anyway.

**What went wrong.** "Is rejoining" was first "the mirror is the dormant holder". A merge that ends changes the dormant holder in the
middle of an epoch, and two simulator seeds in 45,000 then hung. It is now decided when the epoch begins. One flag at first stood for
a merge and for two harmless reasons to serve nothing during a repair. The simulator's audit of last copies then found that a
pause of 1.1 leases still had an equal copy forgotten.
`model/dormant.pml` has the rules, in 341 states, and fails without each of six safeguards. [That window was closed later](dormant-copies.md).

## A death in an access

**Problem.** The copy with the dead rank's stores gave way to its mirror, and was rebuilt beside itself. That needed room for the whole
shard. A node without that room declined, and gave up the old copy too.

| Option | Why not, or why |
|---|---|
| Let the agent end the access, and send the stores to the mirror | It is the least code. But fenced bytes would be replaced by whatever a half-finished loop had left there. |
| Hand over, and repair the old copy in place | The shard has one whole copy meanwhile, and moves twice. |
| **Get the range from the mirror** | No event, no room, and both copies stay. The hand-over is gone. |

With 8 bytes open in 256 MiB, and room for all, the longest fence after the death took 181, 207 and 862 ms before, and 1, 6 and 8 ms now.
The whole shard still waits for the fetch, one piece of 256 KiB at a time, so a very large access costs more than it must.

**What went wrong.** All simulator runs passed, and a real job with an access of 1 MiB hung. The transport drops a large reply that
has nowhere to land, which the simulator's does not. And a rank named its gate before its range, so a death in between would have
restored the range of an earlier access. It now becomes a writer last.

## Moves without the store

**Problem.** A primary stopped for good and then asked the store for the move. With the store down, or out of reach of a new holder
alone, the shard served nothing until it was back.

| Option | Why not, or why |
|---|---|
| Look at the last pong and the last answer of the store | Those can be over a lease old, which is longer than most copies take. |
| Serve again if the event does not come | It may have landed, and the new primary may be taking writes. That is safe only if holders can change roles without the log, and tell the origins. Not built. |
| **Call the holders through the log, and stop when all have answered** | It proves that each can read and append, a few round trips earlier. It costs two or three more events for each move. |

**This narrows the gap, and does not close it.** A holder that loses the store between its answer and the move still stalls the shard.
[The handover](handover.md) has since replaced it.

The suspicion about third copies was right as well. Such a copy may be taken while an access is open. The put that ends the access
could be refused by the quiescing primary, and die with it, so the two new holders differed. The primary now waits for those puts.

## Fair turns

**Problem.** Only requests were refused when a shard's log was over its quota, and local writes are not requests. Sixteen local writers
kept a remote put out for as long as they went on.

Leaving local writes out of the quota would have let the put in, behind up to 40 MiB. Holding the local log to a stream's window at
all times would have sent two ranks that write alone through the lane. So it closes only when another write arrives and finds that
window used up. A node with no write in the log is also never refused for the quota. On a link of 5 Gbit/s, 1,599 remote puts then
took at most 0.07 s each.

A lane answered the conductor's roll call once in a turn, so one long turn passed for a stuck lane. It now answers between any two
messages, ops or shards, and takes at most 64 parked requests of a shard in a turn. Ops and messages are bounded as before, by the
ranks' ops and the streams' windows.
