# A Python block owns its bytes

## The problem

A block of `access()` or `local_tiles()` is a copy, since [nothing can take back an ndarray's pointer](bugs/python_tile_after_block.md). At 6bee394d that
copy had to pass for live shared memory. It put back only the elements that it had changed, and fetched the others again at every collective, lock,
atomic, small get and use by NumPy. That took a subclass of ndarray and a wrapper around `Generator.permuted`. About twenty pages in `bugs/` are holes in
it, and [one could not be closed](bugs/python_block_misses_write_behind_message.md): a store of the value that the copy already has leaves no trace.

Three more came with no fault at all: [sums that were dropped or kept by what they had been added to](bugs/python_block_keeps_some_sums.md),
[two blocks that lost each other's stores](bugs/python_two_blocks_lose_stores.md), and [copies that were never freed](bugs/local_tiles_keeps_every_copy.md).

## The rule

A block is a get at its beginning and a put at its end. If somebody else has changed its bytes meanwhile, the end raises `Conflict`. A block that
does not raise has had, on each piece, the effect of getting, changing and putting that piece in one step at its end. That is why the answer cannot
depend on what was overwritten: whenever there is an answer, it is that one.

## Options

Only the chosen ones were built. The others were weighed on paper, and have no figures.

**How to see another's write.**

| Option | Why, or why not |
|---|---|
| Get and compare, and then put | A sum between the two is lost. `BlocksAndSumsThatRaceLoseNothing` is there for that |
| Compare only the pieces with stores | Misses the very bug: a store of the old value, over another's sum. So every piece is compared, those without stores by a get |
| The stripes' versions | A stripe stands for many blocks of 64 KiB, so a write to a neighbour would raise. A new primary has other versions, and a store in place changes none |
| Ranges that the primary watches | Sees even a write of the same value. But every write on every route would have to look, repairs would have to carry the ranges, and a dead rank's would have to go. It still needs the comparison, for stores through pointers |
| **The primary compares, and stores in the same step** | Chosen. It is a flag on a put, and keeps no state between calls |

**What the put carries.** The expected bytes would double the traffic, and halve a piece. Their XXH3 checksum fits in the receipt, which a put does not
use, and errs as seldom as the checksum of the message itself.

**Who compares.** Only the primary's lane. A rank that stalls in a write has it finished from a shadow, and a copy that is being filled lacks some bytes, so
neither could be trusted to decide alike. The log gets the decision: a plain store, or an empty write with the result "refused". The filter of repeats
then makes it exactly once with no new code. The price is a hop through the agent in a job of one node.

**Two blocks of one rank.** Sharing one array works only if the second lies within the first, and ends first. Threads keep to neither. So the second is
refused, also if one of the two only reads, since it would show old values.

**The rank's own transfers.** Ending the block before each and beginning it again would be the least code. But it would publish stores early, swallow a
write that came between the two, and overwrite what another thread was storing. So a write is applied to the copy, as for C's accesses, and to the expected
bytes too. We first thought that enough. It is not: `view.put(array + 10)` would then cover another rank's sum in both, and the end would find nothing. So
each such call compares its bytes first. That also keeps two of the rank's relaxed sums from being merged, which would round otherwise and look like a conflict.

**When `local_tiles()` ends.** If each rank ended at once, a write to its tile would raise or not by who was quicker. The ranks already met in a
collective there, so the blocks end after it. Then any change made inside the block raises, in every run.

## What values cannot show

A write that leaves the bytes as they were is no conflict: a put of the same value, or a sum that is taken back. Nothing is lost by it, and the block
counts as having come after it. But a program of the old contract may have meant to read the value in between. If collectives order that, as when an
array is summed into and cleared in each iteration, it is caught, because each collective compares the open blocks. If only a mutex, a flag or a message
does, it is not. Hooks on those are what we have just deleted, and never reached a message.

A loop that waits for its array to change never gets to the end. A collective in it logs the conflict, and a get in it returns the other's write. A bare
loop over a plain ndarray cannot be reached.

A view that was made of a writeable ndarray stays writeable. So a store through one after the block goes into the copy, where the subclass refused it.

## Figures

Two nodes of one rank, with 64 MiB of doubles each. Old and new ran in turn, three times each, on a machine with 32 cores and a load of about 80. Each
figure is the median of five blocks, or of five series of 500 small ones; the loop is one pass over 20,000 elements.

| | 6bee394d | Now |
|---|---|---|
| `tile[i] += 1`, µs | 10.3, 13.4, 13.0 | 0.21, 0.17, 0.20 |
| A block that sums its tile, ms | 195, 29, 25 | 27, 31, 24 |
| A block with `tile += 1`, ms | 443, 270, 256 | 158, 161, 127 |
| A block that stores one element, ms | 284, 300, 310 | 82, 93, 77 |
| A block that only has ten barriers, ms | 99, 83, 119 | 92, 102, 93 |
| Reading 64 bytes of one's own, µs | 35, 24, 26 | 23, 22, 22 |
| Writing them, µs | 49, 47, 31 | 64, 51, 53 |
| Reading 64 bytes of the other node's, µs | 61, 49, 35 | 98, 62, 55 |
| Writing them, µs | 71, 88, 57 | 95, 99, 92 |

Small blocks are slower, since the end waits for an answer: a second round trip for a read, and the mirror for a write. A snapshot does neither.

## What stayed

`np.ufunc.at` is still patched, and the caller's bytecode still read. They serve `a[...]` and `a[i] += x`, and not only blocks. Most of `joint_block.py`
stayed too: a remote view can still raise `Lost` inside a block, and its meeting is what makes a conflict certain.

## Attack

A reviewer who did not write it, and had not read this page, tried to break it on real processes.

**What held.**

| Tried | Result |
|---|---|
| About 16,700 blocks with ten random calls of the rank's own under each: strided and scattered puts, fills, scaled sums and atomics. Eleven types with elements of 1 to 16 bytes, at odd offsets; NaNs, negative zeros, subnormals and random bits; serial, relaxed and exact sums, packed too; one node and three; NumPy 1 and 2 | Each byte was that of the same calls without a block. No false conflict |
| Blocks, sums and atomics of two threads of each rank on the same pieces, and blocks of four pieces that nobody shared. Two jobs with no fault, nine with a node paused again and again for up to 2.5 s, and nine with one killed, on two to four nodes | Each count was exact, and no block that nobody shared had a conflict |
| The same while nodes were drained and taken back six times, and while one rank was stopped at random | The same |
| About 5,000 blocks that a signal's handler interrupted at a random moment | Each had ended, with all of its stores or none |
| Sealing and unsealing under a block, a group's segment, empty blocks, blocks in tasks, a pool's output under a block | Right, or `Conflict` |
| The Python programs of 6bee394d's guide, and `gram.py` and `power.py` | They run unchanged. None of the guide's opens a block |

**What broke,** all of it mended: [an end during another thread's free](bugs/block_ends_during_free.md),
[a write before a free or a phase](bugs/free_or_phase_hides_conflict.md), [`Conflict` in place of a worse error](bugs/conflict_hides_worse_error.md), and
[an inexact sum with no warning](bugs/conflict_hides_inexact_sum.md).

**What is loud, but blames another rank.** The rank's own lock of a mutex under a block that reads, if it is held at a collective or at the end, and its own sums
in a phase. Neither shows in the block, so both raise `Conflict`.

**The tests that the change removed.** Four still had a meaning and no successor, and are back: a free during a fetch, which is the first bug above; a store that
goes ahead of atomics only once; another rank's access in place to mirrored memory; and a thread that stores during the rank's other calls.

**Not tried.** Several machines, and a primary that is cut off but not paused, which only the simulator's test has.
