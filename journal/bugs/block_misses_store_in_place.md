# A Python block missed a store made in place, behind a flag

**How it showed.** Rank 1 stored 5 through `in_place()` in unmirrored memory, and raised a flag. Rank 0, in a write block on that memory,
saw the flag and stored 0. The element stayed 5.

**Cause.** [After a flag](python_block_misses_write_behind_flag.md), a local block fetched nothing if the stripes' versions were as before. A
store in place changes no version, and in unmirrored memory no write follows it.

**Fix.** That short cut is only for mirrored memory.

**Test.** `AnOwnCopyCatchesUpWithStoresMadeInPlace`, in `behaviour`.

**Cost.** Each atomic or small read inside a block of unmirrored memory now copies and compares the whole block. Speed was not measured.

**Attack.** A reviewer who did not write it only read it, and found nothing.
