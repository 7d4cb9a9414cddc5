# The cost of an operation

**Problem.** Halcyon takes about 2.7 times the processor time that its bytes and packets need. We expected fewer packets and fewer passes
over the bytes to win most of that back.

**Outcome.** For Halcyon on loopback they did not: of twenty ideas, only one passed 4%, and the crew then took most of its gain. `libarmci` gains about a quarter, from two changes.
A lane lends a kept copy of a hot range, and BBR does not pace within one kernel. A [cache that grows](cache.md#later-a-cache-that-grows) hits more often, but has shown a gain in rate only under uniform traffic.

## How it was measured

On 32-core EPYC virtual machines, with emulated nodes. Our first series of whole runs was nearly useless: the host took cores away, and one
variant ran at 49 to 176 thousand operations/s. So the trial draws **all its switches by lot every 50 ms, within one run**. Every process computes
the lot from the cycle counter, and least squares gives each switch's effect. Ten switches then take 13 s, with a standard error of 0.7 to 1.5%,
or up to 3% in series B at 16×16. Each effect is an average over the other switches' settings, and interactions were not fitted.

`0d2f0d9e` has the switches (`src/base/x.h`), `bench/cost-trial` and `bench/trial-effects.py`. Series A is `fc180a77`, with a thread for each lane.
Series B is `0d2f0d9e`, with the crew and without pacing. Halcyon had Zipf, and 64 MiB a rank, or 16 at 16×16. Every run of both verified.

## Where the time goes

A task at 4×8 took 256 µs of its rank: 51 for the claim, 90 for gets, 2 to multiply, 58 for the accumulate and 55 for the fence. That is
about 150 µs for each hop of a message, and mostly a wait for a core. It takes 4.2 packets, TCP's own included, and 6.1 at 16×16.

| µs for a block of 64 KiB | 1 thread | 16 | 32 |
|---|--:|--:|--:|
| Copy from memory | 4.4 to 5.5 | 13 to 15 | 20 to 24 |
| Add into memory | 5.6 to 6.7 | 22 | 30 to 35 |
| Add within the cache | 1.5 | 2.1 | 2.4 to 2.9 |

So these 32 cores compute like 16, and together add only a million cold blocks a second. A task adds two and reads two, so by our estimate the job
already uses half of the memory's bandwidth. Three unsound variants show the bounds, against about 350 thousand operations/s:

| Without | Rate |
|---|--:|
| The range check and the saving of old bytes | 356, 366, 342 |
| Any addition, on either copy | 465, 483, 465 |
| Any accumulate | 1,186, 1,115, 1,167 |

**Even free additions would leave Halcyon at 2.4 times the best peer, and not 3.**

## Each idea by itself

Percent of the rate, in three runs. What is in the product is bold.

| Series | Idea | Halcyon 4×8 | 16×16 | `libarmci` 4×8 | Blocking puts of 1 MiB |
|---|---|---|---|---|---|
| A | **No pacing by BBR** | +4, +4, +3 | +3, +2, +3 | +7, +10, +9 | +7, +5, +6 |
| B | **Lend a kept copy of a hot range** | | | +15, +15, +16 | |
| A | Hold sums in a corked socket until a rank waits for them | −1, −4, −2 | +1, +1, 0 | +9, +10, +9 | |
| B | The same | | | +10, +12, +11 | |
| A | Cork for one turn | 0, 0, 0 | +2, 0, +1 | 0, +2, −4 | |
| B | Acknowledgements ride with any small request | +1, +1, 0 | +5, −3, −1 | 0, 0, +2 | |
| B | Small messages go at once | −2, −2, −3 | −1, −5, −1 | | |
| A | Read far ahead, to save a system call | +3, +1, +1 | 0, +2, +1 | −1, +2, −1 | |
| A | Copy writes, and do not lend them | −2, −1, −3 | −4, −4, −4 | −6, −7, −6 | −7, −7, −10 |
| A | No flow control | 0, 0, 0 | +1, +1, 0 | +1, 0, +1 | −1, +2, 0 |
| A | A rank yields after each write | +7, +8, +8 | −2, 0, −2 | +5, +1, +3 | |
| B | The same, with the crew | +5, +2, +4 | −4, −2, −3 | −1, 0, +4 | |
| B | The lane adds a node's own sums: at home | 0, +1, −1 | −3, 0, +3 | | |
| B | The same, for partial sums | +2, −1, −1 | +4, +1, +4 | | |
| B | Ring the lane before adding | 0, 0, −1 | −3, +2, 0 | | |
| B | The range check with vectors (`3e69162a`) | −1, +1, 0 | −4, 0, +1 | | |
| B | Prefetch three times as far when adding | −1, 0, −1 | +1, −1, +1 | | |
| B | Prefetch the packed terms | 0, −3, +1 | +2, 0, −2 | | |
| B | Copy gets with vectors and prefetching | +1, −1, 0 | +2, 0, −4 | | |
| A | The target stores past the cache | | | | +2, +1, +3 |
| A | The target prefetches | | | | +1, +1, −2 |
| A | *Unsound:* no range check | 0, +2, +3 | +1, 0, 0 | | |
| A | *Unsound:* a logged write saves no old bytes | +2, +3, +3 | +3, +2, +3 | | |
| A | *Unsound:* no order between a target's shards | +1, +2, +2 | 0, −2, 0 | | |

## Pacing

A block and its header are just larger than the largest packet, so under BBR the rest waits for a timer. [Changing to Reno or cubic](what-a-block-costs.md) had
lost before. But a socket whose greatest pacing rate is 0 is not paced at all, and BBR's window still applies. `net/pacing.h` sets that only where both ends
share a kernel, and packets have 32 KiB or more. **So it gains nothing on a real network, and costs nothing there.** Behind a loopback capped at
4 Gbit/s, 3×4 without its cache gave 11,370, 11,434 and 11,518 operations/s, against 11,204, 11,320 and 11,479 at `ecee67b3`. Its longest stalls were
30, 20 and 11 ms, against 18, 22 and 13. Its processor time was 1 to 12% higher, on a crowded machine.

## Kept copies

One lane serves the hottest block, and that lane seems to be `libarmci`'s limit. Programs store into the block when they like, so it cannot be lent.
[Copying each reply into a lent buffer](what-a-block-costs.md) had gained 1%. But a hot block seldom changes, and *comparing* it with a copy
stores nothing. It saves the snapshot, the checksum, and the kernel's copy into fresh pages. A copy never changes, so no reader need repay it, and the protocol is as it was.

- Sixteen counters that wear each other down find the hot ranges. Uniform traffic should reach none of them.
- A range that changes wastes its copy. So a lane takes a page at most once in 4,096 requests. The trial had 8,192, and kept its page for good.
- A review found that page beyond any recall. It goes back on a recall that the lane sees, and in any case after two seconds.
- At 4×2 and 4×4 on a crowded machine it showed no gain in processor time, and we nearly dropped it. We infer that the gain is in the one lane.

## What gained, and is not in the product

- **Holding sums** gains `libarmci` a tenth, but costs Halcyon 2%. It probably only merges the small last packet of a block into the next, which a wire's
  small packets would not notice. It needs a signal from every wait of a rank, and a timer, and delays a sum that nobody fences. It is the next thing to try, with work in the tasks.
- **Yielding** lost half of its gain to the crew. Whole runs then gave 404, 426 and 452 with it, and 390, 435 and 452 without.
- **Partial sums through the lane** save 5 to 8% of the processor time at 16×16, but load the one lane of a large job, and gain nothing at 4×8.

## All together

Whole runs by turns, in thousands of operations/s or MB/s. The host was disturbed: it spoilt the first pair, and the first two rows of the second, which gave 15 and 9,789.

| | Before: second; third pair | After |
|---|---|---|
| `libarmci` 4×8 | 226; 237 | spoilt; 323 |
| Blocking puts of 1 MiB | 15,654; 14,472 | spoilt; 14,292 |
| Halcyon 4×8 | 403; 358 | 405; 353 |
| Uniform | 292; 295 | 353; 297 |
| `--full-precision` | 243; 254 | 243; 225 |
| 16×16 | 217; 214 | 224; 215 |

So whole runs confirm only `libarmci`. They came before the page of copies got its two seconds. No peer ran beside them, and neither 256×16 nor [the rig](rig.md) was run.

## Wrong guesses, and what was not built

- We took packets for the limit at 16×16. Holding sums there lets most of them share a packet with a get, and gained nothing.
- We took the scalar range check for 4.9 µs of a task. Even without any check the job gains 2%.
- Reading a cached block in place was not built. It needs a new call, which unchanged programs would not make, and an earlier unsound trial gave 0.97 to 1.05.
- Huge pages for small buffers were not built. The lent buffers have them already, and an earlier trial gave 0.96 to 1.06.
- Ranks that send their own writes were not built. They would save a hop's wait, but only in small jobs.
