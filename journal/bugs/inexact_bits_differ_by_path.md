# Open: after `FERRY_ERR_INEXACT`, the last bits depend on the path

**Found by** an independent test of exact sums, in 7 of 10 random runs, and never after `FERRY_OK`.

**How it showed.** One rank's loop of exact sums left its range. Every path gave `FERRY_ERR_INEXACT`, but the bits differed.

**Cause.** The agent [merges](merge_takes_exact_sum_out_of_range.md) waiting terms while their own sum is exact. Once the target is out of range, adding that sum rounds once, and adding the terms rounds each time.

**No rule at the origin can mend that and still merge a rank's terms.** The origin does not know what the target holds. A float of 2^24 stays so after 1 and 1, and is 2^24 + 2 after their sum.
One of 0 must be 2 after both. The origin sends the same in the two cases. So the target must get, or be able to ask for, the single terms. That leaves two fixes:

| Fix | Its price |
|---|---|
| Merge no two exact terms of one rank | Each repeat into a hot block travels by itself, in runs that never leave the range too |
| Merge only up to half the range, and have a target that is beyond half put the sum off, for its origin to take apart | Only shards without a mirror can put a write off today. It would have to outlast a failover, and a task's receipt would have to be taken apart too |

**Test.** `open.inexact_bits_differ_by_path`.

**An attempt at the first fix.** A rank's exact floating-point term sent off any held sum that carried an earlier one of that rank. The script then passed. But the bug stayed:
with two ranks of one node adding, the agent gave 16,777,228 where shared memory, like every serial order, gives 16,777,216. So only the second fix, or no merging of exact sums at all, would mend it.
It was dropped, as it also cost nearly all merging. `ferry bench hot` on 3 nodes of 3 ranks, once each on a busy machine:

| | Before | With it |
|---|---|---|
| Share that merged | 0.95 | 0.07 |
| KiB that the busiest node sent for each accumulate | 0.56 | 8.7 |
| Accumulates a second | 49,000 | 28,000 |

**An attempt at the second fix.** A merged sum carried a bit that said so. A primary put it off if any float of its target was beyond half the range, and the origin took it apart as it does for a stalled rank.
The script passed. On mirrored memory the job hung, since the mirror was sent a write without its payload. With an empty write logged in its place, as for a conditional put, that passed too.
A rank that followed its sums by a put found them in order through 54 crashes of the primary.

It was not kept, since it covered only contiguous floats, and what is missing changes the protocol of failovers:

- Only the primary knows `Progress::put_off`. By the code, its successor would apply a later put before the sum that was put off, which is a far worse answer. The mirror, repairs and dormant copies would all have to keep it.
- The target must be looked at under its stripes, in every type and shape, and the origin must hold every step of a merge to half the range.
- A pool's merged receipt must be taken apart too.
- Every merged sum would keep a copy of its first term, and its target would be read twice. A hot block that is beyond half its range would not merge at all, and would wait out a backoff for each try.

So this fix still looks possible. The simulator would first need sums beyond half the range, with crashes between a sum and a put.

**Fixes without a new mechanism** were looked for, on paper:

| Option | Why not |
|---|---|
| Decide at a fence, a seal or the end of a phase | The single terms are gone by then, and a get may have read the sum |
| Store NaN, or the range's end, once an element leaves it | Whether it leaves depends on the path too: x and -x pass when merged, and not one by one. And `FERRY_ERR_INEXACT` says that results are valid, so a sum that is wrong in its last bit would be lost whole |
| Refuse the sum that would leave the range | The same dependence. The call has returned long before, and a merged sum would take other ranks' sound terms with it |

**The second fix is not built.** Every run that shows this has been told `FERRY_ERR_INEXACT`, and `ferry.h` promises equal bits only within the range. The fix would put new state into every failover, where a mistake reorders writes silently, to steady the last bits of a sum that is known to be rounded.
