# A long row with an odd end could not be read while a few of its bytes were busy

**Found by** an independent test of [stretches](long_put_tears_misaligned_element.md), which had brought it.

**How it showed.** Two ranks kept writing one column of 200 MiB of floats. A get of all but the first float gave `FERRY_ERR_UNREACHABLE`.

**Cause.** Pieces must agree where they meet. Without room for a copy, and between two copies, that needs quiet bytes there. But every try cut the row at the same places.

**Fix.** From the third try on, each has other cuts between its pieces and between its stretches. The comparison is the same, so no element can tear.

**What lost.** Giving the bytes although the pieces differ would bring back the torn element.

**Test.** `stories.odd_row_without_copy_cannot_be_read`.

**Cost.** None for a get that ended before. One that failed now moves its row three times or more.

**What is left.** If writers keep most of such a row changing, every try can still fail. `open.busy_odd_row_cannot_be_read` shows that on a full machine, with one rank that fills 48 MiB over and over.
A fix must make the writers wait for the reader, or set room for a copy aside. None was tried.

**Attack.** An independent test tried to break the fix.
90 gets of 256 KiB to 140 MiB at offset 3, beside two writers of a column at the seams, gave no error, torn or missing element, or overrun. The old test passed once with its 3 s timeout.
The story had been given a longer timeout, lease and time to expulsion. It has the original ones again, and passed 12 of 12 runs with them on two cores.
