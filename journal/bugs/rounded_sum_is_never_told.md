# Four ways in which a rounded sum was never told

**Who found it.** An independent test of b208ffd2.

**How it showed.** An exact sum left its range, ranks died, and no process ever got `FERRY_ERR_INEXACT`.

| Story | Cause |
|---|---|
| [A death inside a local accumulate](../../tests/stories/death_in_local_sum_hides_rounding.sh) | The rank set the shard's mark after the whole piece. |
| [An accumulate that spans a barrier](../../tests/stories/sum_that_spans_barrier_is_rounded_unseen.sh) | Its mark had the era of the call's beginning, which the barrier had declared told. |
| [Two deaths outrank the warning, and heirs come](../../tests/stories/heir_misses_outranked_inexact.sh) | Every round of the whole job declared earlier eras told, whatever status its call gave. |
| [A group dies, and newcomers inherit its segment](../../tests/stories/newcomers_inherit_groups_rounded_sum.sh) | Only those who have a segment asked about it. |

**Fix.** The mark is set before the bytes, and counts until a status has told the program.

- The arithmetic looks at up to 512 bytes of sums, sets the mark if it must, and only then stores them. Its callers no longer do that.
- `told_before` moves only if the collective has no such warning, or gives it. It also stays if some rank's opening fence had worse
  to tell, or if some thread was inside a write. `PlainWrites` knew the latter already, so an accumulate does nothing more for it.
- When a group's last member has gone, the next entry point asks that group's shards. Records keep the era of the group's last entry point.
- Newcomers take over which segments a fold has rounded. That was found by reading, and has no test.

**Options that lost.**

- The lane could mark every shard in which a dead rank held stripes. That costs nothing, but warns of sums that are exact.
- It could search the announced bytes for values out of range. But it does not know their type, and a stopped rank is not evicted.
- Naming the era for each piece leaves the gap between that and the piece's sending.
- Ending an era only when a warning is given needs no knowledge of threads. It still misses a call that spans that very collective.
- Asking all shards after each failure covers groups, but costs the square of the ranks in jobs with no exact sums.

**Cost.** After a death, a warning may repeat one that the dead rank's own fence had given: if other threads were writing during
each collective since, or if heirs come. Without a death nothing changes. A write that finds all 256 places of `PlainWrites` taken is not seen.

Adding 64 KiB of doubles in the cache took 4.0 µs before and 3.8 to 4.8 µs after, on a busy machine. A branch for each element of a
short row made rows of 32 floats twice as slow, and copying the sums out with `memcpy` cost about 12%, so neither stayed.

**Still open.** Somebody else found this by reading, and it has no script. A rank that gives up a collective gets `FERRY_ERR_EXPELLED`, which outranks the
warning. It may still read its segments, but can make no fence that would tell it. The marks stay, so survivors and heirs should be warned.
