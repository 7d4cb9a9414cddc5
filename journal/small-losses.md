# Three small losses, won back

**The problem.** Three fixes had each made a small call slower: the [right to confirm](bugs/given_up_holders_confirm_lost_writes.md) an empty fence,
keeping MPI moving a get of `libarmci`, and [exact sums](bugs/allreduce_depends_on_who_shares_a_node.md) an allreduce.

All figures are from four cores of a host with a load of 66 to 90 on 32, so only ratios mean much. Old and new took turns. They are medians of five runs, with the range.
Each row passes through one of the changes only.

| Two nodes of two ranks | Before | After |
|---|--:|--:|
| An empty fence, ns | 47 (46–53) | 21 (18–22) |
| The sum of one double, µs | 82 (63–91) | 37 (32–44) |
| Of 12,000, µs | 1,240 (1,020–1,360) | 439 (427–485) |
| Of a million, ms | 80 (73–126) | 20 (17–26) |
| The same, with exponents spread over 200 bits | 88 (82–95) | 25 (23–29) |
| The same, near 1e305 | 79 (78–92) | 17 (15–19) |
| Of a million floats, ms | 66 (61–100) | 14 (12–16) |
| `libarmci`'s Halcyon, thousands a second | 65.5 (64.8–70.0) | 65.7 (62.7–75.4) |
| **On one node:** `libarmci`'s get of 8 bytes, ns | 115 (107–124) | 76 (63–103) |
| Of 1 KiB | 128 (111–135) | 90 (65–105) |

## The empty fence

Each fence read the clock, to see whether its node still had the right to confirm. Now the flusher counts the flushes that found writes done, and remembers how many of them came before a moment with that right.
While the two are equal, a fence has nothing new to vouch for. A fence that timed out leaves them unequal, so its repeat looks again, and so does another thread that finds the writes already covered.

In a job of several nodes every write to mirrored memory is tracked, and so counted. An atomic that returns its old value is not, but needs the right where it is applied.
So one thing has changed: on a node without the right, a fence with nothing new may succeed, as it always did for a rank that had written nothing.

Somebody else then cut both holders off from the log for longer than `FERRY_EXPEL`, and had 24 ranks each make one kind of write, near or far: puts, an accumulate, a fill, atomics with and without a result, signals, and a put followed by a flush of another target.
Two fences and a flush after each timed out, as with the released library. Only ranks that had written nothing since their last fence, or whose access was refused, now got `FERRY_OK`.

We did not use the kernel's coarse clock here. It can be stale just after a pause, which is the moment that matters.

## `libarmci`

A trial read the fine clock only when the kernel's tick had changed. That lets MPI move every 4 or 10 ms, where it did every millisecond, and was suspected of slowing Halcyon.
So every 16th call reads the fine clock too. A rank that polls keeps its millisecond, one whose calls take 60 µs gets one or two, and a slower one a tick at worst.
Halcyon shows no change. We did not measure the trial itself again.

## Sums

**One or two doubles,** or up to ten floats, go at their full width in one round: 432 bytes for a double. `libarmci` shares that.

**A long vector** took two passes through the slices, with 28 bytes for a double each way, and every rank rounded every element. Now a cluster holds three doubles for an element:
a high and a low part, by Knuth's two-sum, and a bound on what those have lost. The largest cluster rounds each element once, if both ends of the bound round alike, and only the results go down.
Otherwise it marks the element, and all ranks add the marked ones the old way. So the grouping decides what is in doubt, but never a bit of a result.

| Option | Why it lost |
|---|---|
| Each rank gets all terms of its slice, as a trial did | A link carries 8 bytes for each rank of its node, which is more than before beyond six. We keep it for the first step where a node has at most three ranks, or six for floats. |
| Two doubles, and doubt as soon as a bit is lost | Terms that differ by more than 53 bits are common, and would all be added twice. Not built. |
| Doubt every term above 2^1000, so that nothing can overflow | Built. Such vectors became 10 to 35% slower than before. Now only a real overflow is a doubt. |

On the rig, with links of 500 Mbit/s, in ms, from two runs by turns:

| Machines × ranks | 12,000 doubles | A million doubles | A million floats |
|---|--:|--:|--:|
| 4×1 | 13, 9 → 4, 5 | 1,016, 1,004 → 223, 220 | 934, 760 → 108, 99 |
| 4×4 | 29, 37 → 26, 32 | 1,177, 1,210 → 566, 558 | 782, 818 → 295, 305 |
| 4×16 | 36, 27 → 10, 12 | 2,142, 2,022 → 785, 794 | 1,544, 1,475 → 637, 694 |
| 10×2 | 54, 31 → 41, 26 | 2,217, 2,091 → 727, 722 | 1,536, 1,630 → 427, 421 |

**What is slower.** A vector whose elements nearly all overflow on the way pays for both methods, as the huge terms did above. `libarmci`'s long sums go through MPI, and are as they were.

**The bits.** The old and the new library each added 6.7 million elements from `tests/support/float_terms.h`, on 2×2, 3×5, 10×1 and 9×4 ranks: all four types, all three lengths, in a group, and after a rank had died.
Every other rank flushed subnormals, rounded upwards and trapped on invalid operations. Each rank's hash was the same in both. `behaviour.Orderless*` and `AFloatSumOfAnyLengthIsExactAndRoundedOnce` keep such a comparison.

Somebody else compared them again, with terms of their own: ties with tiny tails, sums at the edge of overflow, subnormals, zeros of both signs, NaNs with payloads and pairs that cancel, in 13 lengths up to 150,001.
That was on 1×1, 2×1, 3×3, 2×7 and 9×1 ranks, in groups down to one member, with odd modes on every other rank, and in six jobs with a rank killed by a timer amid long sums. All 16,300 hashes were those of the released library.
