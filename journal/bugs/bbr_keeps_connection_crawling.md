# An overloaded link stayed slow after its overload

**Found by** `faults.full_link_expels_nobody`, which passed its limit of 150 s in two of about seven full runs. One of four machines has 20 Mbit/s there, and 1,536 connections.
We had blamed Halcyon's check, and [made that quick](../halcyon-check.md#on-slow-machines). The test then failed again, with 40 s in the drain and 41 in the fold. So we ran it ten at once, and sampled every socket with `ss -tino` each 5 s.
There were two causes. Neither lost anything, and nobody was expelled.

## BBR kept one connection at a packet a second

In one run all ranks waited 170 s for one healthy node, while the slow link was idle. That node's connection to its mirror had 80 KB unsent, nothing in flight, an open window, and a pacing rate of 71,808 bit/s that never changed.

By our reading of the kernel, BBR takes heavy loss at a steady rate for a policer, and keeps to that rate for 48 round trips. At a packet a second that explains the 40 s. Since we limit TCP's back-off to 1 s, the kernel also
probes once a second, and each probe is charged to the pace, so the connection never gets out of debt. One that a repair had switched to cubic crawled on. About half of the runs had a connection at 7 to 41 KB/s.

| Option | Verdict |
|---|---|
| No pacing, as within one kernel | It changes every connection on real networks, and could not be measured there |
| Replace the connection | It sends all again, which is the other cause. On a link that is truly so slow, a large message might never arrive |
| Suspend its pacing for a while | It needs state, and a limit on the rate makes the kernel pace cubic too |
| **Choose BBR anew** | Chosen. It has no state and loses no byte. Twice a second a lane looks at connections with payloads under way, for a pace under 64 KB/s that is under an eighth of what the window allows |

By itself it changed nothing in the usual run: 58 to 77 s against 55 to 86, in four runs of each side by side. In fourteen sampled runs no connection was seen to crawl any more.
Those were far slower than any others, though, and three did not end in 200 s. The host's load was 300 to 800, and their fills took half a minute before any link was slow. They had up to 11,000 resets.

## Resets fed on each other

A connection that stood still for four leases was replaced, and the new one sent all again. A run had about 1,000 such resets, and each further 60 cost it about a second.
A connection now has up to sixteen leases while either of its nodes is marked slow, since such a node is known to live.

Somebody else read that, and found its price. A connection that dies alone, as when a router forgets it, used to be replaced before its path counted as cut, at seven leases. Now its shards fail over first, and with a short `FERRY_EXPEL`
a healthy node could have been expelled. So the patience also ends halfway from those seven leases to an expulsion, which is 19 s in this test.
A second reader found two limits. The patience is never under 1 s, which is too long if seven leases and `FERRY_EXPEL` together are less. And the new connection must still open within the other half.

| Eight to fourteen runs at once | Runs | Resets | Seconds until the check had ended |
|---|--:|---|---|
| Neither change | 28 | 341 to 3,635 | 55 to 112, and once over 200 |
| Both, with sixteen leases | 32 | 11 to 78 | 50 to 75 |
| Both, as they are | 12 | 13 to 385 | 53 to 72 |

**What is left.** Calls still wait up to 37 s there. The machine's ranks have 48 MB under way when its link shrinks, which is 20 s of it. A connection that has only headers to send, or that a repair has switched to cubic in mid-crawl, is not helped. Neither change has a test but this one.
The longer patience was not measured without the first change,
and neither on real machines. The calls of 7 to 16 s [at the full size](../where-time-goes.md#the-full-size) might be such crawls; that is a guess.
