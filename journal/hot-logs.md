# The stalls of 256 nodes: one starved log

**Problem.** After [flow control](flow-control.md), a healthy job of 256 nodes still had fences of 3 to 4 s, on 16 machines and on 64,
nearly all in an iteration's first two seconds. We had two suspects and no proof: the first sums for hot blocks, and 65,000 connections
being dialled at once. A remedy for the first had not helped.

## How we found it

We stopped guessing from Halcyon's figures, and had the lanes note every write, log entry, grant and handshake that took over a few tenths
of a second, with both ends. Those traces, and some of the switches, are in the commit "Trace slow writes, logs and handshakes, with
switches for measuring", and the next one removes them.

One run was enough. Of 2,741 slow writes, 1,993 went to four nodes, the homes of four hot blocks. They had all arrived, and were waiting
for their **mirror**. Each node sent two sums for a hot block home before it took a slot, which makes 14 MB through one log. That log was
one connection among 500 that took equal turns, and the others were full of replies, since all caches were cold. So it got 2 to 4 MB/s.
TCP shares a link in the same way, which is why the code without flow control stalled alike. A separate review came to the same cause by
reading, and showed it on a modelled link.

## Remedies

Each row is one run of 256 nodes on 16 machines, of 6 s on the first cluster and 4 s on the others. All verified. Compare within a cluster.

| Cluster | | Longest stall, s | p99 of a fence, ms | Writes over 0.5 s |
|---|---|--:|--:|--:|
| 1 | As it was | 3.1 | 1,290 | 2,741 |
| 1 | Dial when the job starts | 2.0 | 950 | |
| 1 | Logs may pass the budget, up to twice | 1.2 | 315 | 1,026 |
| 2 | Replies give way to requests | 2.0 | 710 | 1,813 |
| 2 | And requests have twice the budget | 1.4 | 470 | 1,217 |
| 2 | And one sum goes home, and not two | 1.4 | 320 | 255 |
| 3 | **And dial when the job starts** | **1.0** | **240** | **62** |
| 3 | The same, with a budget of 30 ms in place of 80 | 1.5 | 195 | 70 |

Each cause hid the next, which is why single remedies had seemed useless.

- **Replies give way,** down to a quarter of the budget. Letting logs pass the one budget was as good and shorter, but then a repair, or a stream
  of puts, would shut out every get of that node for as long as it lasted. A reply is the right one to wait, since the other copy can often give it.
- **One sum goes home.** A block that repeats among a rank's first 16 accumulates is hot at once, and ranks wait for a slot that another is taking.
  We did not lower the threshold for the whole phase: slots are never given back, and would fill with lukewarm blocks.
- **Dialling first.** With the log mended, every wait over 1.3 s that we looked at matched a handshake, probably one that had lost a packet. This moves work out of the
  measured time and does not remove it: with 16 nodes on a machine, the start took 1.1 s longer, and the first iteration 0.2 s less. It is there for the stalls.
  It also gives a program that talks only to its neighbours a connection to every node, for each lane. The launcher has always demanded descriptors for that.

With one node a machine and `--full-precision`, 30 ms was no better than 80 (7,290 and 8,350 operations/s against 8,230 and 8,200), so 80 stays.

## Wrong guesses

- That a primary's quota refused writes, which were then sent again and again. The simulator can show that, but the traces had no refusal at all.
- That a hot block's trouble is the link *into* its home. It was the way out.
