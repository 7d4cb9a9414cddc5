# Ranks in Python could not share a segment with ranks in C

**Found by.** An independent test of the fixes for [differing types](python_alloc_takes_differing_types.md) and [missing
parts](python_missing_part_drops_writes.md), which had caused it.

**How it showed.** In a job of both languages, `alloc`, `Segment.save` and `restore` were refused. Bytes could still be allocated, but
Python cannot add to those.

**Cause.** The type, and the mark of the save's note, were in signatures that C cannot match.

**Fix.** Types go through [`Rounds::compare`](python_state_joins_distinct_objects.md), in which a rank in C takes no part. If they differ,
all ranks free the new segment and are refused. A single segment's note is not compared at all.

**Test.** `stories.python_shares_segments_with_c`.

**Cost.** Two types pass for one once in 2^25, and a mistaken allocation is made before it is refused.
