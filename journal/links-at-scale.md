# Sixteen and sixty-four machines: each goal with its figure

There were two series. [The second](#the-second-series) has today's figures on 16 machines. Only the first went to 64.

## The first series

[flow-control](flow-control.md), [polling-by-measure](polling-by-measure.md) and [cold-memory](cold-memory.md) tell what was built, and
[docs/scaling.md](../docs/scaling.md) how it was measured. Here it is set against `d9f0e9b`, which ran by turns with it. Each figure is the
**worst of three,** unless it says otherwise. The run on 256 machines was not made. No healthy machine was shed in any run.

| | Goal | Now | `d9f0e9b` | |
|---|--:|--:|--:|---|
| 256 nodes on 64 machines: longest stall, s | 1 | 3.7 | 3.2 | **missed** |
| Its p99 of a fence, ms | 300 | 499 | 596 | **missed** |
| Its failovers; share | 0; 75% | 0; 75% | 0; 79% | met, by both |
| 256 nodes on 16 machines: longest stall, s | 1.5 | 4.5 | 32, with 109 failovers | **missed** |
| Its fill, s | 6 at 550 MB/s, so 9 at 370 and 10 at 320 | 9.7 at 320 | 37 | met, if scaled |
| One node a machine, at 64: share, Zipf; `--full-precision` | 85% | 84%; 97% | 83%; 95% | just missed; met |
| The same at 16 | 85% | 79%; 87% | 82%; 94% | missed in one run of three; met |
| Operations/s at 64, against the old | 1.2× | 1.00 to 1.05×; full precision 1.02 to 1.03× | | **missed** |
| The same at 16 | | 0.96 to 1.06×; **0.79 to 0.97×** | | |
| p99 of a fence with `--full-precision` at 64, ms | 150 | 233 | 157 | **missed, and worse** |
| The agent's CPU a request there, against `FERRY_SPIN=0` (one run) | 1.15× | 0.98× | 2.4× | met |
| Allocating on 32 cold machines, against 32 that touch as much (medians) | 1.3× | 1.65× | about 4× | **missed** |
| A silent machine of 16: stall; time (one run) | 1.5 s; 1.1× | 1.3 s; 1.20× | | met; **missed** |
| The same with 256 nodes on 64: stall (one run) | 1.5 s | 4.3 s | | **missed** |
| A capped link; a lossy one (one run each) | no worse | 49 s, 1.27×; 1.10× | 52 s; not run | |

### What the misses come from

**The rate.** The goal assumed a share of 70%. These links were slower, and the old code already filled 83% of them, so only fewer bytes could have
gained a fifth. A larger cache is the next source, and was not built. Refusals, one lane and less polling together gave 2 to 5%.

**Full precision on 16 machines** lost 3, 6 and 21%. Short runs then suggested the sender's budget: 6,370 operations/s with no limit to speak of, 6,220 with 8 MiB,
and 6,040 for the old code. So a lane may now have up to 32 MiB, and the 64 machines ran with that. The 16 were not measured again.
We do not know why the fence's p99 is longer at 64. One lane, cubic and that budget all changed.

**The stalls with 256 nodes are only half explained.** On 16 machines, lost packets were the cause of the long ones, and those are gone. On 64 the old code had
few losses this time, 3 to 9 timeouts a machine against under 1 now, and the stalls are the same. We logged every wait over 0.9 s in one run. 164 of 166 began in the
first two seconds of the iteration, and 159 of those were fences. Two things happen only then:

1. Every node sends its first sums for the hottest blocks home, until it has a slot for them. We let ranks wait for a slot that another is
   taking, which should remove most of those. The longest stalls were then 3.5 and 2.2 s, so it went out again. It is in the commit
   "Wait for a hot block's slot while another rank takes it, instead of sending the sum home" (`01a252d`).
2. 65,000 connections are dialled at once, each with several round trips on a full link and a turn of the conductor. Nothing was tried.

[Both mattered, and a third thing more](hot-logs.md).

**A silent machine** takes a sixteenth of the links with it, and its repair takes 12 s of the others'. We tried no remedy.

**Cold memory.** Each step waits for its slowest thread, and makes huge pages by collapsing small ones. Those are guesses; the old code took 23 to 26 s where this took 7 to 8.

### A sick machine

The first pair of runs on 64 machines had one whose host took 53% of its processor time. Both versions stalled for over 40 s, with 131 and 151 failovers; in ours one of its
nodes was expelled. Both verified. That machine's own queue dropped 4 packets, and yet 20,000 attempts to connect were repeated. We replaced it and one other. A machine with several nodes cannot
shed its roles, and it should. Trials pass flow control and are sent again after each reset, so they may also feed such a collapse; that is by reading.

### Costs elsewhere

- Under MPI, nodes with different host names count as machines, so flow control also ran in the comparison on one machine. Its limits were at first divided among eight lanes there.
  They are now for each lane, which changes nothing above, where every node had one.
- On loopback, cubic cost a crowded Halcyon about 8% more CPU than BBR, and it crawled on a lossy link. So all connections [keep the default again](flow-control.md#cubic-everywhere-lost), which was not measured on 64 machines.
- With 256 nodes on 16 machines the agents take 1.9 cores, against 1.3. They serve more, and wake each millisecond while data waits.

## The second series

At `2ca5d98`, after [the stalls' cause was found](hot-logs.md), on 16 machines with a ceiling of 449 and 446 MB/s. The hosts took up to 12% of a machine's
time. Worst of three, by turns with `d9f0e9b`, unless it says otherwise. All verified, and no healthy machine was shed. We did not go to 64 again.

| | Goal | Now | `d9f0e9b` | |
|---|--:|--:|--:|---|
| 256 nodes: longest stall, s | 1.5 | 1.47 | One run, unfinished after 100 s | met, barely |
| Its p99 of a fence, ms; share; failovers | 300; 75%; 0, set for 64 machines | 237; 78%; 0 | | met on 16 |
| Its fill, s | 6 at 550 MB/s, so 7.4 here | 8.2 to 9.3 | | **missed** |
| One node a machine: share | 85% | 61, 63, 74% | 68, 58, 69% | **missed** |
| With `--full-precision`, two runs | 85% | 77, 80% | 66, 85% | **missed** |
| Operations/s against the old; with `--full-precision` | 1.2× at 64 | 0.89, 1.13, 1.12; 1.21, 0.95 | | **missed** |
| p99 of a fence with `--full-precision`, ms | 150 at 64 | 203, 141 | 191, 141 | **missed** in one |
| KiB an operation | No more | 29.1 to 29.4 | 29.6 to 30.8 | met |
| The agent's CPU a request, µs | | 110 to 120 | 295 to 323 | |
| A silent machine, one run: stall; time | 1.5 s; 1.1× | 1.05 s; 1.21× | | met; **missed** |
| The same with 256 nodes | 1.5 s | 6.7 s | | **missed** |
| A capped link; a lossy one, one run each | 1.11×; 1.08× | 1.08×; 0.99× | | met against the median healthy run, not against the best (1.29; 1.18) |

**The share and the rate.** Every machine sent about what the slowest link can: 288 to 385 MB/s in the best run, where the ceilings were 280 to 589. A fence waits for
all its targets, and each machine must take its sixteenth of the writes and pass them to their mirrors, however slow it is. Only replies can be moved.
We tried refusals by busy holders, one lane, budgets of 8 to 32 MiB and of 30 ms, and replies giving way; together they give perhaps a tenth, which is within the noise.
A cache four times as large cut the bytes by 6% (27.3 KiB, and 11,400 operations/s beside 11,160). We did not keep it: it takes 3 GiB more a node, which it cannot give back when
the program itself wants memory. What is left is to give slow machines fewer shards. A fence's p99 has the same cause, since it is the queue at the slowest link.

The first series' shares are probably too high. Most of its ceilings were measured just after a large job, and we have seen since that these machines are slow for
some 20 s then. These two were measured on rested machines.

**The fill** with 256 nodes sends 2 GiB a machine, which takes the slowest link 7.7 s. Flow control, cubic and mirrors over more machines took it from 37 s to that.
With one node a machine it took 13 to 19 s, against the old code's 12 to 20, and was slower in four pairs of five. Allocating took longer in every pair, 2.9 to 12 s against 1.7 to 2.6,
but 1.7 s in a run that followed our own and not the old code's. So that may be the order, and we did not settle it.

**A silent machine's time** was 5.9 s of waiting for `FERRY_EXPEL`, after which its tasks are run again; an iteration of over 35 s would not wait. Without that it is 1.01×,
or 1.21× against the best healthy run. Its repair fell from 12 s to 7.8, with logs going first and pages taken on four threads.

**A silent machine with 16 nodes.** We suspected the 512 repairs, and traced three runs:

| | Longest stall, s | Failovers |
|---|--:|--:|
| As it was | 6.3 | 554 |
| Repairs with a window of 1 MiB, and pages on one thread | 6.6 | 554 |
| That window, and a lease of 1 s in place of 2 | 4.0 | 554 |

The guess was wrong. Only 512 copies were lost. The other 42 failovers were shards that chose a new mirror on the silent machine itself, a node that their primary was not
watching, and two of them did so twice. Each such choice costs a lease. A primary now avoids machines on which it knows a silent node. The simulator shows that no shard then
fails over twice, but **it was not measured on real machines.** Even so the goal stays missed there: with more than four nodes a machine the lease is 2 s.
