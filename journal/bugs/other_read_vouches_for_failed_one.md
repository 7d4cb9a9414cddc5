# One read that succeeded vouched for another that had failed

**Found by** an independent test of [the guard on a save that failed to load](save_that_failed_to_load_is_replaced.md). `9c759a98` has no such guard at all.

**How it showed.** A job failed to read 1 MiB of another job's save, read its first word, and could then replace the save.
It could also if two reads had failed, and only the first was made again.

**Cause.** An open save remembered only its first failed read, and of that only where it began.

**Fix.** It remembers each, with its length. The opening counts again when none is left. A restore still stands for all reads of its segment.
If there is no heap for the note, the save must be opened again. Keeping ranges of bytes, so that smaller reads could add up, was not worth its code.

**Test.** `stories.other_read_vouches_for_failed_one`. Each of its two cases fails without the fix.

**Cost.** A program that reads the same bytes again in other pieces must open the save again before it replaces it.
