# Ranks allocated one segment with different types

**Found by.** An independent test of the clients.

**How it showed.** One rank's empty array was of doubles, and it read another's `[1, 2, 3]` as denormal numbers.

**Cause.** Only the number of bytes went into the collective, in `alloc` and in `restore`.

**Fix.** A digest of the type and the rows is part of each call's signature.

**What lost.** A round of its own would pass over a failure that these calls must report.

**Cost.** A Python rank that allocates with ranks in another language must ask for `uint8`, or call the library itself.

**Test.** `stories.python_alloc_needs_one_type`.

**Attack.** An independent test mixed ranks in C and in Python. Bytes take no sums and no atomics, so such a job had no way on. That is
[mended](python_cannot_share_segments_with_c.md), and the cost above is gone.

**Later.** A round has room to compare only 25 bits of the digest, and a search of some thousand lengths of rows finds two that agree in those. If any rank has
given a digest, two more rounds now compare the rest. `stories.python_alloc_compares_whole_digest` has such a pair. A wider field in every round lost: a barrier's
call fills the 120 bytes that need no bounce buffer. Allocations in C pay nothing.
