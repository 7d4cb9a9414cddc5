# Direct gets: on a small job a rank talks to the serving lane itself

## The problem

A relayed get passes through four hands: the rank, its lane, the serving lane, and its lane again. Unless the caller's
buffer is registered, it is also copied once more. At 2 nodes of 2 ranks a get of 8 B took about 31 µs and one of 64 KiB
about 49 µs, where the best ARMCI runtime had taken about 11 and 31. But a connection from every rank to every lane is
what a large job cannot afford.

## The options

1. **Relay everything.** No state per rank, and the agent batches small gets and shares fetches of one sealed block.
2. **A connection from each rank to each lane that it reads from, on small jobs only.** Built.
3. **A second complete client in the rank**, with its own retries and views. Not built: every promise would have two
   implementations.

In option 2 the op is filled in as if for the agent, and holds its bounce buffer. So whatever goes wrong, the rank pushes
that op to its agent and forgets the connection's part in it. The lane runs the same `Primary` code for both ways. A get
is relayed from the start if the rank has unfinished writes to the shard, if 4 MiB of replies are due on the connection,
or if it is under 16 KiB and part of a window of more than four. Those three limits are estimates; they were not tuned.

## The figures

`bench/direct-gets`, with `FERRY_DIRECT_GETS` at 0 and at 4096 in turn, on a quiet 32-core machine. It is a virtual one,
and its host was not always quiet. Every run is listed, in order, and all of Halcyon's verified. A mark (\*) means that
the cores waited for their host for over 40 s in all during that run's half minute; in the others it was 4 to 27 s.
Series A is commit ba677b6, with 16 MiB a rank and 80,000 tasks. B and C are 9967cfe, with 8 MiB, and 80,000 and 60,000.

Latency between nodes at 2×2, in µs:

| Get | Way | A | B | C | Median |
|---|---|---|---|---|---|
| 8 B | relayed | 36.4, 33.3, 25.3 | 33.3\*, 95.2\*, 33.3 | 19.7, 23.3, 31.5, 30.5, 25.3 | 31.5 |
| | direct | 14.2\*, 15.7, 18.7 | 23.8\*, 14.7, 15.5\* | 15.2, 16.0, 16.3, 18.7, 14.0 | **15.7** |
| 64 KiB | relayed | 48.6, 43.5, 48.6 | 63.0\*, 122\*, 52.7 | 37.4, 45.6, 42.5, 56.8, 66.6 | 48.6 |
| | direct | 30.0\*, 39.4, 53.8 | 56.8\*, 30.0, 32.5\* | 29.4, 41.5, 28.4, 49.7, 28.9 | **32.5** |
| 1 KiB in 16 rows | relayed | 19.2, 22.3, 19.7 | 28.9\*, 89.1\*, 20.2 | 15.5, 19.7, 19.7, 24.8, 26.4 | 20.2 |
| | direct | 12.2\*, 16.0, 20.7 | 20.7\*, 15.7, 16.0\* | 15.7, 20.2, 14.0, 19.7, 11.9 | **16.0** |

Thousand operations a second. In brackets are the connections that one agent accepts from ranks.

| Job | Load | Series | Relayed | Direct |
|---|---|---|---|---|
| 4×4 (48) | `armci_bench halcyon` | A | 150, 137, 137 | 106\*, 188, 185 |
| | | B | 68\*, 31\*, 145 | 57\*, 149, 140\* |
| | | C | 99, 127, 137, 133, 117 | 154, 190, 152, 168, 131 |
| | `armci_bench small` | A | 3,158, 3,782, 3,164 | 1,938\*, 3,169, 2,839 |
| | | B | 353\*, 297\*, 3,620 | 586\*, 1,148, 3,805\* |
| | | C | 2,750, 3,197, 3,357, 3,043, 2,760 | 1,624, 3,507, 2,970, 2,381, 2,759 |
| | Halcyon | A | 178, 176, 194 | 184\*, 190, 173 |
| | `--no-cache` | A | 122, 107, 125 | 99\*, 121, 120 |
| | | C | 114, 119, 121, 113, 126 | 109, 117, 117, 119, 109 |
| | `--zipf 0` | A | 124, 113, 128 | 98\*, 142, 144 |
| 8×2 (28) | Halcyon | A | 157, 152, 155 | 134\*, 164, 156 |
| | `--no-cache` | A | 111, 113, 105 | 81\*, 114, 117 |
| | `--zipf 0` | A | 118, 112, 106 | 102\*, 122, 126 |
| 2×16 (64) | Halcyon | A | 158, 190, 184 | 167\*, 176, 138 |
| | `--no-cache` | A | 112, 154, 135 | 125\*, 130, 137 |
| | `--zipf 0` | A | 146, 139, 131 | 145\*, 155, 162 |
| 8×8 (112) | Halcyon | B | 111\*, 92\*, 153 | 101\*, 154, 178\* |
| | `--no-cache` | B | 77\*, 73\*, 122 | 67\*, 140, 108\* |
| | | C | 118, 129, 130, 125, 124 | 97, 127, 116, 117, 124 |
| | `--zipf 0` | B | 96\*, 110\*, 123 | 78\*, 142, 101\* |
| 16×16 (240) | Halcyon | B | 99\*, 153\*, 155 | 103\*, 178, 133\* |
| | `--no-cache` | B | 87\*, 117\*, 131 | 80\*, 128, 107\* |
| | | C | 129, 127, 131, 127, 129 | 118, 124, 113, 115, 113 |
| | `--zipf 0` | B | out of time\*, 115\*, 119 | 70\*, 131, 120\* |

## The choice

**The default is 64 connections for an agent**, which makes 4×4, 8×2 and 2×16 direct on 32 cores, and 8×8 and 16×16 not.
(It has [since become](full-nodes.md) 32 for each lane, which adds 4×8.)

- Latency halves for 8 B and falls by a third for 64 KiB. The aim was 1.3 times the best peer's earlier figure. 64 KiB
  meets it (1.05), and 8 B misses it (1.43).
- `armci_bench halcyon` gains a fifth to a third. Its buffers are not registered, so it saves a copy too.
- Halcyon up to 64 connections gains about a tenth with uniform popularity, and nothing that we can tell otherwise.
- Beyond, in series C, direct gets lose 7% at 8×8 and 10% at 16×16, and cost 12% and 17% more CPU for an operation.
  Series B is too disturbed to say anything. Where between 64 and 112 the two ways cross is not known.
- `small` has a median about 10% lower with direct gets on in A and C, with ranges that overlap. We take that for noise:
  counting system calls in one such run, all ranks together sent 3 gets themselves in 833,408 operations.

## Wrong guesses

- We expected `--no-cache` to gain at 4×4, as a model of the data path had gained 20% from direct gets. It gains nothing.
  A likely reason, not tested, is that Halcyon's buffers are registered, so its relayed gets already land in place.
- The first version looked for unfinished writes before it asked whether the get suited a connection at all. Looking
  walks over every op under way, so windows of small gets paid for it even with the setting at 0. Series A has that flaw.
