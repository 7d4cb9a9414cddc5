# Moves that yield to the job gained nothing

**The problem.** With a machine [replaced every 15 s](machines-that-come-and-go.md) behind links of 500 Mbit/s, a job keeps 56% of its work. The goal is 90%. Each move has up to 4 MiB
on its way, and every rank soon waits at the job's longest queue. So we guessed that the moves' queues were the loss, and that they should take only what the job leaves.

**What was tried** (`d3b6e875`). Each move had a window that halved when an acknowledgement came later than its quickest by some margin, and otherwise grew by a quarter.

```sh
scripts/rig --losses 5 --gap 9 --new-addresses -- halcyon --seconds 85
```

The variants ran side by side, nine rigs on a quiet virtual machine with 32 cores (AMD EPYC), of which they took 26. Three rounds; every run that ended was verified.

| Moves that yield | Least window, KiB | Late from, ms | Operations a machine-second | A warned machine was off after, s |
|---|--:|--:|---|---|
| No losses | | | 2,669, 2,754, 2,623 | |
| **None, as before** | 4,096 | | **1,486, 1,558, 1,542** | 6.4 to 8.4 |
| Those that go home | 64 | 2 | 1,492, 1,498, 1,447 | 6.9 to 13.4 |
| | 64 | 5 | 1,306, 1,471, 1,426 | 8.6 to 10.4 |
| The same with `FERRY_SHED=off` | 64 | 5 | 1,521, 1,596, 1,521 | 7.2 to 7.6 |
| | 64 | 15 | 1,327, 1,466, 1,492 | 7.3 to 9.7 |
| | 256 | 5 | 1,503, 1,539, 1,485 | 7.1 to 8.8 |
| Also those off a warned machine | 1,024 for those | 5 | 1,543, 1,416, and one not over in 115 s | 8.5 to 12.3 |
| | 256 for those | 5 | 1,561, 1,486, and one not over in 115 s | 14.8 to 15.6 |

None is better than no window, and the last makes a machine need twice the warning. So it was taken out.

**Why the guess was wrong.** The job alone fills 85% of the links, so it leaves next to nothing, and a move that yields only takes longer. And a newcomer's full link holds up
nobody but its own ranks, since it has no role until its copies are whole. The rest is by arithmetic, as shares of what the calm job sends:

| | |
|---|--:|
| The job's own bytes | 56% |
| Copies: 512 MiB leave each lost machine, and 512 MiB go to its successor | up to 15% |
| Other bytes, presumably for cold caches, and for sums whose ranks are away from their shards | 8% |
| Idle in the two stalls after power cuts | 8% |
| Idle otherwise. With two ranks a machine, a survivor that takes one more copy has a quarter more to carry | 13% |

**So 90% cannot be had at this rate of losses.** One copy of what is lost takes 7%, and the least stalls another 5%, even if nothing ever went home.
Leaving mirrors where they are would save a quarter of the copies and keep the load uneven, and was not tried.

**A newcomer's first task** came after 3.2 to 3.6 s at worst, with no window. That is one that boots a second after a power cut: it joins when its predecessor's repairs have ended.
Those took 4.0 s while earlier shards were still away from home, and 2.6 s otherwise.
