# Replies that ride with requests

**Problem.** Offered 120,000 requests/s of 4 KiB, one lane had a p99 of 22 to 474 ms, though it serves 290,000/s unpaced.
The goal is 2 ms.

**A wrong guess:** that some rare stall, such as a page fault or a retransmission, made the tail. Tracing one sender showed
none. Every request took 0.6 to 1.7 ms, all the time. A sender has one in flight and one falls due every 1.07 ms, so
whenever the machine was a little slow, lateness added up without end.

**The cause.** The lane is never idle at this rate, so a request's time is a multiple of the lane's turn: about one for a
get, and two or three for a mirrored accumulate. A turn is mostly fixed cost. With 8 peers it made 16 sends and 16
receives, since replies went on the peer's connection and log entries on the lane's own. Each send may wake a thread.

**Options,** on a quiet 32-core EPYC, six runs each. The first two ran in turn.

| | p99, ms | Halcyon 16×16, thousand operations/s | Its fence's p99, ms |
|---|---|---|---|
| Two connections, as it was | 398, 36, 15, 19, 49, 79 | 236 | 21 |
| Everything on one connection for each pair | 2.2, 1.6, 1.6, 1.7, 2.2, 4.2 | 234 | 28 |
| **Small replies join small requests that go their way** | 57, 2.0, 1.6, 1.6, 2.1, 2.1 | not affected, by design | |

In the run of 57 ms the machine's cores waited a minute in all for their host. Two lanes, tried earlier, gave 4.9 ms on
1.95 cores: each has the same fixed cost. Polling or not made no difference.

**The choice.** One connection makes a confirmation wait behind blocks, which lengthens fences by a third, and two agents
that dial at once would have to agree on one. So both connections stay. At the end of a turn, if both to a peer have
something to send and the lane's own has carried nothing large lately, the replies move over to it.

**What it costs.** Replies can now overtake each other, which the core never relied on: confirmations are cumulative, and
data carries a tag. And a reply can be lost with a connection that its receiver did not dial. Either end may be the only
one to see that connection end, so there are two rules. The receiver treats the end of any connection as a reset, and sends
again. The sender hangs up the connection that the replies belonged to, which the receiver probes while it waits. With
both rules removed, two of the real-process reset tests fail. The simulator's network and the `links` fuzzer do the same.

The version with one connection, a sketch without failure handling, is in commit `3bfb165`.
