# Flow control: why the target's shape stalled

**Problem.** With 256 nodes of 16 ranks, a healthy job stalled for seconds, had failovers, and took half a minute to fill its input.

The trials on this page ran on one cluster of 16 virtual machines of 8 cores, with ceilings of 320 to 420 MB/s. *Packed* is 16 nodes
on each, with 8 MiB of each array per rank, for 8 s. Every run verified. Equal runs differ by 5% in rate, and by half in their longest stall.
[links-at-scale](links-at-scale.md) has the full series on the finished code.

## Three causes

1. **TCP bounds nothing here.** A packed machine has 9,000 connections, and each may have ten packets of 60,000 bytes under way. The
   queue before the link holds 2,000. In one run of `d9f0e9b` and one with flow control, it dropped 27,000 packets on the machine that we
   watched. A machine had 403 TCP timeouts on average during the old code's work, and 1 during the new code's.
2. **Nobody knew which machine was slow.** A lane chooses the holder that has answered faster, but asked each of its 255 peers less than
   once a second, and forgets in a quarter of that. So slow machines got their full share of gets, and writes waited behind the replies.
   For the same reason every peer looked quick, and one get in ten was asked twice after 50 ms.
3. **A node's mirrors lay on two machines,** so one slow machine held up half of all that it wrote.

Each remedy was then switched off by itself. The switches are in the commit "Bound what lanes have in the network, and let a busy
holder leave a get to the other, with switches for measuring each part" (`d6134e3`), and the next one removes them.

| Packed | Longest stall, s | p99 of a fence, ms | Fill, s | TCP timeouts a machine |
|---|--:|--:|--:|--:|
| `d9f0e9b` | 17.8 | 1,830 | 46 | 403 |
| **All remedies** | **2.0, 2.8** | **273, 281** | 9.6, 9.7 | 0.1, 0.9 |
| Without refusals by busy holders | 6.8, 5.1 | 4,130, 3,050 | 9.2, 9.8 | 6, 5 |
| Without those or flow control | 5.5 | 679 | 8.2 | 89 |
| With mirrors on the next 16 nodes | 7.2 | 3,590 | 13.2 | 7 |
| With BBR | 1.8 | 254 | 9.1 | 0 |

So the long fill is cured by leaving BBR, or by sparing it the losses; either will do. The stalls need all three remedies.

## Where to hold data back

| | | |
|---|---|---|
| In the protocol: a window on writes, as sealed gets have | The simulator would run it, and nothing would be copied. But a confirmation waits for locks and mirrors, so the window would fill with writes that wait for a paused node, and logs and streams could wait for each other | not built |
| Smaller socket buffers | They bound each connection, and cannot go below a packet | [lost before](full-links.md) |
| **In the transport** | It covers writes, logs, repairs and replies alike. Budgets come back through the network alone, so nothing can deadlock. What is held is copied | chosen |

The sender learns what is still under way by asking the kernel, so in the usual case flow control adds no message.
The price of letting small messages pass is that requests are now in order only within a shard. The simulator reorders them so.

## Should the receiver decide everything?

We began as Homa does: a small budget for the whole machine, and a grant for nearly every write. **That was the wrong guess.**

| Packed, before refusals | Share | Longest stall, s | p99 of a fence, ms |
|---|--:|--:|--:|
| Grants for nearly all writes; both budgets 8 MiB a machine | 55% | 5.5 | 4,060 |
| The same with 32 MiB | 72% | 4.5 | 2,030 |
| The sender's 32 MiB alone | 80% | 2.4 | 306 |

With four nodes a machine, an allowance so small that every write needed a grant took the rate from 8,530 to 7,850.
A grant costs a round trip, which on a full link is 50 ms, and two more packets where packets are what the link is short of. And the
losses were in the *sender's* queue. So the sender's budget does the daily work, and grants are the backstop that makes the bound hold
when many write to one node. The allowance is 32 MiB for a lane, shared among all that may send to it, which at 256 nodes is one or two blocks each.

## How much the sender may have under way

| Packed, with refusals; for the machine | Longest stall, s | p99 of a fence, ms | Fill, s |
|---|--:|--:|--:|
| 8 MiB, in equal parts | 3.1 | 1,070 | 10.8 |
| 16 MiB, in equal parts | 1.5, 1.8, 2.0, 2.8 | 440, 273, 273, 281 | 8.8, 8.4, 9.6, 9.7 |
| **At least 1 MiB a lane, and otherwise what the link took from it in 80 ms** | 1.8, 1.6 | 273, 281 | 8.9, 8.4 |

The last two rows are hardly apart. We chose the one that lets a node use the whole link when its neighbours are quiet.
A budget that the nodes of a machine really share would need memory that their agents share, and was not built.
So the receiver's bounds are for each lane, and a machine with several has that many times as much.

With one node a machine and one link capped at half speed, budgets of 2 and 3 MiB were no better than 8 (7,670 to 8,210 operations/s
against 8,140), and filled the input in 10 s and not 7.

## Fast links do more

A holder whose own link is full refuses a sealed get, and the asker turns to the other, which may not refuse. This needs no
statistics, so it works at any size. With 16 nodes it gains nothing, since there the asker's own figures are good: a machine capped at
175 MB/s sent 100, while the mean was 260. Mirrors are not placed by speed.

Two lanes send more and smaller packets than one. With one node a machine, one lane made 9,320, 9,680, 10,030 and 9,700 operations/s,
where two made 9,020 and 9,450; with `--full-precision` they were level. A full node now gets a lane for six cores, and not for four.

## Cubic everywhere lost

We first gave every connection between machines cubic, and all the series ran so. Then the test of a link that loses 10% of its packets failed:
cubic crawls there, and the node was not always found slow within 12 s. With many copies of that test at once, cubic passed 11 of 14, and 12 of 14 when fewer
lost packets made a verdict. With the machine's default, BBR, 20 of 20 passed. Flow control alone had been enough to keep BBR from crawling, in the one run above,
so the default is back, and only repairs switch. A machine whose default is cubic still has this weakness.

## What a second review found

All figures here come from the shipped code on modelled or simulated links. None was measured on a real one.

**A few slow senders could shut a receiver.** A grant was all that its sender wanted, up to half the budget, and was charged whole. Senders that
spend theirs slowly, as any does whose own link is full, are never written off. Beside four that each sent 64 KiB in 100 ms, a healthy
sender's write waited for up to 541 ms, with the receiver's link idle. Now the receiver grants half of what is left for that machine, and at least the first
message. That write takes under 10 ms, and a sender that is alone gets as much as before. Asking for less would have needed no change to the messages,
but a lone sender would then wait for a round trip more often.

**A confirmation of 512 bytes counted as bulk,** and waited behind replies. That takes 22 results of atomics, or 64 ranges that a repair found equal. By reading, a later and shorter
one could pass the latter, and those ranges were then copied after all. Confirmations now always pass, which is also what the simulator had assumed.

**Equal turns starve a hot shard's log.** It carries the writes of all nodes, but gets one message in each round, like every reader. Nor can its machine
have more than about one under way, since a full budget leaves nothing. On a link of 80 MB/s, 255 entries of 32 KiB took:

| Readers that each keep a get of 64 KiB open | 16 | 64 | 240 |
|---|--:|--:|--:|
| With equal turns, s | 0.20 | 0.69 | 31 |
| If logs wait for grants only, s | 0.12 | 0.13 | 0.13 |

These readers never let up, where real ones stop at their fences. The review left this as it was, since repairs would pass replies too, and that needs real links to judge.

**A shard over its quota is sent the same writes again and again.** It refuses a write after that has travelled, and its origin then sends its whole window again. In the simulator,
six nodes with twelve puts each sent five to six times the bytes, and took three times as long. With 256 nodes, 128 KiB from each fill the quota. The review left this too.

## What else we saw

- **These machines hand free memory back to their host,** within seconds. The next job then takes 5 to 25 s to allocate, and for about
  20 s after a packed job has ended, packets are held up inside the machine. Three runs that came just then lost a third of their rate.
  We took that for a fault of cubic at first. All their resent packets had arrived twice, and the kernel counted many as still in its own
  queues. We did not show that `d9f0e9b` suffers alike.
- [A separate review](reviews.md) found that a refused get could wait for a silent holder, that one silent machine made a link look
  full, and that a grant could be lost with another connection.
