# A slow node flooded its own link, and then took healthy nodes' shards

**How it showed.** One machine of 16 had a tenth of a link. Its ranks waited up to 26 s for a get, the job waited for them, and some runs had 2 to 12 failovers.

**How we found it.** A trial build printed each connection's queue and congestion window once a second. After 2 s a single holder had 2.3 MB of replies waiting for the slow node, whose window allows 256 KiB.
Retransmissions were lost so often that 24 to 38 connections timed out in a run, and the node's view stood still for 15 s. In the one run whose failovers we traced, it and a partner then gave each other up.
It took over two shards, and their repairs crossed its link for 9 s.

**Cause.** The window had three ways round it, each meant for one bad holder. A get for a holder that took half a lease went to the stream. One for a holder that had been silent for a quarter was not counted. And after a lease
it was taken for lost. When the fault is the node's own, all holders look like that, and all 500 waiting gets left at once.

**Fix.** The first way is deleted. The other two close while three machines keep the lane waiting and none answers promptly. A node that has been found late also refuses gets that the other copy can answer.

| Tried first | What it did |
|---|---|
| Scale each patience by the least of the last four answer times | 202 gets still went to the streams. In the first seconds too few answers come. |
| Call an answer prompt by that holder's own least time | 94 did. A holder that is first asked over a full link seems prompt ever after. |
| Never ask a holder that the view calls slow | A mended node is called so for 24 leases more. It then sent half as much as the others. |
| Shrink the window only if the last four answers were all late | Nothing that showed, in three runs |

**Test.** `NarrowWindow.StaysShutWhileItsOwnLinkBringsNothing`, in the simulator. The refusal has no test of its own.

**Cost.** While a lane blames its own link, a get whose holder is really dead waits for 16 other answers, or a lease, before the other is asked. A machine that lost power beside full links
stalled the job for 1.5 s, against 1.2 s, in one run each. [The gain](../uneven-machines.md#the-second-round) is with the other figures.

**What remains.** Writers still overflow such a link in the first seconds, and 2 to 16 connections time out. Nothing keeps a slow node from taking over a shard whose primary it no longer hears.
